# test: pass
"""A `$ref` with the ID of no component must be refused, and must never designate a component that is created later.

The ID is in another shard than the receiver. The control puts the receiver into that shard.
"""

import json

from support import IS_CONTROL, build_fixture, deploy_fixture, read_log, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=2) as cluster:
        prefix, _, counter = (await deploy_fixture(cluster, "bank", shard=2)).rpartition(".")
        # Each deployment takes one ID for its session and one for its component.
        absent = f"{prefix}.{int(counter) + 6}"
        arguments = json.dumps({"peer": {"$ref": f"root:{absent}"}})
        result = await cluster.run_command(
            "deploy", "payer", build_fixture(), arguments, "--shard", 2 if IS_CONTROL else 1
        )
        if result.exit_code != 0:
            assert absent in result.stderr, result.stderr
            return []
        request = ("components/payer/call/call_peer", {"method": "record", "arguments": {"tag": "payment"}})
        first_response = await cluster.send_request(*request)
        for index in range(3):
            await deploy_fixture(cluster, f"unrelated-{index}", shard=2)
        second_response = await cluster.send_request(*request)
        logs = [await read_log(cluster, f"unrelated-{index}") for index in range(3)]
        return [
            f"`deploy` accepted root:{absent}. Calls returned {first_response}, then {second_response}: logs={logs}"
        ]


build_fixture()
run_scenario(scenario)
