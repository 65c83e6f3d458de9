# test: pass
"""A keyed Python call that fails with `is_outcome_unknown` false must never run.

Its first attempt waits in a paused node. Its second is refused at the quota of its client,
which then frees storage. The control pauses no node.
"""

import asyncio

from support import IS_CONTROL, build_fixture, deploy_fixture, read_log, run_scenario, start_cluster
from vatwork import Client, errors


def exceed_quota(client):
    """Opens a session whose keyed results exceed the quota."""
    session = client.open_session(shard=1)
    bank = session.import_name("bank")
    bank.call("record", tag="x" * 100_000)
    for index in range(30):
        try:
            bank.call_with_key(str(index), "read_log", start=0)
        except errors.InvalidRequestError:
            return
    raise RuntimeError("the quota refused no call")


def pay_invoice(bank, tag: str) -> errors.VatworkError:
    try:
        result = bank.call_with_key(tag, "record", tag=tag)
    except errors.InvalidRequestError as error:
        return error
    raise RuntimeError(f"the call returned result={result} above the quota")


async def scenario():
    async with start_cluster(shard_count=1, node_flags=["--client-quota-mib", "1"]) as cluster:
        await deploy_fixture(cluster, "bank")
        leaders = [await cluster.get_leader(shard) for shard in (0, 1)]
        follower = next(node for node in cluster.nodes if node not in leaders)
        with (
            Client(cluster.create_client_config([leaders[1]])) as other,
            Client(cluster.create_client_config([follower])) as client,
        ):
            bank = client.open_session(key="payments").import_name("bank")
            known_sessions = [row["session"] for row in await cluster.query_json("session", "list")]
            exceed_quota(other)
            rows = await cluster.query_json("session", "list")
            (large_session,) = (row["session"] for row in rows if row["session"] not in known_sessions)
            if not IS_CONTROL:
                cluster.pause_node(follower)
                await asyncio.sleep(0.1)
            error = await asyncio.to_thread(pay_invoice, bank, "payment")
            # A client's own `close` keeps the keyed results.
            await cluster.query_json("session", "close", large_session, "--discard-keys")
            await asyncio.sleep(1)
            cluster.resume_node(follower)
            await asyncio.sleep(4)
        has_run = "payment" in [tag for tag, _ in await read_log(cluster, "bank")]
        return (
            [f"the call ran after {error!r} with is_outcome_unknown=False"]
            if has_run and not error.is_outcome_unknown
            else []
        )


build_fixture()
run_scenario(scenario)
