# test: pass
"""A repeat of a keyed HTTP request that ran must get its outcome through any node, or an error with an unknown outcome.

A payment runs through one node. Its client then opens sessions up to its limit in that shard, and repeats and fetches the
payment through another node. The control opens 1,000 sessions.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_cluster

PATH = "components/ledger/call/record"
SESSION_COUNT = 1000 if IS_CONTROL else 65_536
WORKER_COUNT = 64
TRANSIENT_STATUSES = (0, 429, 503)


async def scenario():
    async with start_cluster(3, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        assert await cluster.get_result(PATH, {"tag": "payment"}, key="invoice-17") == 0
        indexes = iter(range(SESSION_COUNT))

        async def open_sessions() -> None:
            for _ in indexes:
                while (response := await cluster.send_request("sessions", {}))[0] in TRANSIENT_STATUSES:
                    await asyncio.sleep(0.1)
                assert response[0] in (200, 400), response

        await asyncio.gather(*(open_sessions() for _ in range(WORKER_COUNT)))
        answers = {
            "repeat": await cluster.send_request(PATH, {"tag": "payment"}, key="invoice-17", node=2),
            "fetch": await cluster.send_request("components/ledger/results/invoice-17", method="GET", node=2),
        }
        return [
            f"the payment ran, but its {request} got {status=}: {body}"
            for request, (status, body) in answers.items()
            if body != {"result": 0} and not body["error"]["outcome_unknown"]
        ]


run_scenario(scenario)
