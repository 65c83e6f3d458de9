# test: fail
# known issue: Lost data and wrong answers
# trigger: A move gathers components of one module that use over 64 streams in all
# effect: Appends to a stream that a component already uses trap.
# avoid: Keep a module's streams below 64 in the whole cluster.
"""A component that works in one shard still works after an accepted move.

Two instances of one module each append to 40 streams, in two shards. One moves to the other's shard, and appends to the
same streams again. The control omits the move.
"""

from support import IS_CONTROL, MANUAL_PLACEMENT, deploy_recorder, move_component, run_scenario, start_cluster

STREAM_COUNT = 40


async def append_to_streams(cluster, name: str) -> tuple[int, dict]:
    names = [f"{name}.instrument-{index}" for index in range(STREAM_COUNT)]
    return await cluster.send_request(f"components/{name}/call/append_to_streams", {"names": names})


async def check_appends() -> list[str]:
    async with start_cluster() as cluster:
        await cluster.run_command(*MANUAL_PLACEMENT)
        for shard, name in enumerate(("bonds", "shares"), start=1):
            await deploy_recorder(cluster, name, shard)
            assert (await append_to_streams(cluster, name))[0] == 200
        if not IS_CONTROL:
            await move_component(cluster, "bonds", 2)
        status, body = await append_to_streams(cluster, "bonds")
        return [] if status == 200 else [f"after the move, the same call got {status=}: {body}"]


run_scenario(check_appends)
