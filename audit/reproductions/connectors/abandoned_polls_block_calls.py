# test: pass
"""HTTP monitor requests whose callers have disconnected must not use up the client's quota.

The client polls with a timeout, as it must behind a proxy. Never more than `POLLER_COUNT` requests are open, and
none is open at the final call. The control repeats one `Idempotency-Key` in all polls of a poller.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_cluster

POLLER_COUNT = 40
POLL_COUNT = 150


async def scenario():
    async with start_cluster(1, shard_count=1, node_flags=("--client-quota-mib", "1")) as cluster:
        await cluster.deploy_probe("bank", 1)
        session = await cluster.open_http_session(idle_timeout_s=5)
        root = f"{session}/references/{await cluster.import_root(session, 'bank')}"

        async def poll_monitor(index: int) -> None:
            for _ in range(POLL_COUNT):
                await cluster.send_request(f"{root}/monitor", key=f"poller-{index}" * IS_CONTROL, timeout_s=0.2)

        await asyncio.gather(*map(poll_monitor, range(POLLER_COUNT)))
        await asyncio.sleep(12)
        status, body = await cluster.send_request("components/bank/call/record", {"tag": "payment"}, key="invoice-17")
        print(await cluster.query_json("session", "list"))
        return [] if status == 200 else [f"12 s after the last poll, a call outside the session got {status=}: {body}"]


run_scenario(scenario)
