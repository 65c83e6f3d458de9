# test: pass
"""A repeat of a keyed HTTP request that ran must get its outcome, or an error whose outcome is unknown.

A payment runs, and its component is terminated. The payment is repeated every 2 ms while `vatwork deploy` moves the name
to a new component. The control deploys another name.
"""

import asyncio
import collections

from support import BINARY, IS_CONTROL, build_fixture, deploy_fixture, run_scenario, start_cluster

PATH = "components/ledger/call/record"
DEPLOYED_NAME = "other" if IS_CONTROL else "ledger"
MAX_ROUND_COUNT = 5


async def send_payment(cluster, key: str) -> dict:
    return (await cluster.send_request(PATH, {"tag": key}, key=key))[1]


def is_definite_error(body: dict) -> bool:
    return "error" in body and not body["error"]["outcome_unknown"] and body["error"]["kind"] != "overloaded"


async def repeat_during_deploy(cluster, key: str, predecessor: str) -> list[dict]:
    command = [BINARY, "deploy", DEPLOYED_NAME, build_fixture(), "--config", cluster.config_path]
    command += [] if IS_CONTROL else ["--replaces", predecessor]
    deploy, repeats = await asyncio.create_subprocess_exec(*command), []
    while deploy.returncode is None:
        repeats.append(asyncio.create_task(send_payment(cluster, key)))
        await asyncio.sleep(0.002)
    return await asyncio.gather(*repeats)


async def scenario():
    async with start_cluster(3, shard_count=1) as cluster:
        await deploy_fixture(cluster, "ledger")
        for index in range(1 if IS_CONTROL else MAX_ROUND_COUNT):
            key = f"invoice-{index}"
            receipt = await send_payment(cluster, key)
            predecessor = (await cluster.query_json("inspect", "ledger"))["summary"]["component"]
            await cluster.query_json("terminate", "ledger")
            assert "result" in receipt and await send_payment(cluster, key) == receipt, receipt
            bodies = await repeat_during_deploy(cluster, key, predecessor)
            print(collections.Counter(body.get("error", {}).get("kind", "result") for body in bodies))
            if errors := list(filter(is_definite_error, bodies)):
                return [f"the payment ran, but {len(errors)} repeats got {errors[0]}"]
        return []


build_fixture()
run_scenario(scenario)
