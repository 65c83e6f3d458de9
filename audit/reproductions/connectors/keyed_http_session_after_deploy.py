# test: pass
"""Repeating `POST /sessions` with the same key and `component` must return the same session, so a payment runs once.

Between the two opens, `hub` is deployed again in another shard. The payment goes to `bank`, which does not change.
The control deploys `hub` in its previous shard. `--default-placement` lets the cluster choose the shard.
"""

import sys

from support import IS_CONTROL, build_fixture, deploy_fixture, read_log, run_scenario, start_cluster


async def make_payment(cluster) -> str:
    session = "sessions/" + (await cluster.get_result("sessions", {"component": "hub"}, key="desk"))["session"]
    bank = await cluster.import_root(session, "bank")
    await cluster.get_result(f"{session}/references/{bank}/call/record", {"tag": "payment"}, key="invoice-17")
    return session


async def scenario():
    async with start_cluster(1, shard_count=4) as cluster:
        for name in ("hub", "bank"):
            await deploy_fixture(cluster, name)
        sessions = [await make_payment(cluster)]
        await cluster.query_json("terminate", "hub")
        if "--default-placement" in sys.argv and not IS_CONTROL:
            print(await cluster.deploy_name("hub", build_fixture()))
        else:
            await deploy_fixture(cluster, "hub", shard=1 if IS_CONTROL else 2)
        sessions.append(await make_payment(cluster))
        count = len(await read_log(cluster, "bank"))
        return [f"the keyed payment has execution_count={count} in sessions={sessions}"] if count != 1 else []


build_fixture()
run_scenario(scenario)
