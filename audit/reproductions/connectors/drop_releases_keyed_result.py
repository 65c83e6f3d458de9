# test: pass
"""Automatic cleanup must not release a reference that the result of a keyed command has returned.

A Rust session with default cleanup drops its `Reference` to an object while an unread keyed result mentions that object.
It then reads the result, and calls the object after the key has expired. The control reads the result before the drop.
"""

from support import build_client_driver, run_client_case, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        output = await run_client_case(cluster, "drop_before_keyed_result")
        return [] if output == "Ok(())" else [f"a call to a reference that the program holds got {output}"]


build_client_driver()
run_scenario(scenario)
