# test: pass
"""`deploy` must work when the client of an operator token is past its quota, because administration always works.

The control stays below the quota.
"""

from support import IS_CONTROL, build_fixture, deploy_fixture, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1, node_flags=["--client-quota-mib", "1"]) as cluster:
        await deploy_fixture(cluster, "bank")
        await cluster.get_result("components/bank/call/record", {"tag": "x" * 100_000})
        for index in range(2 if IS_CONTROL else 30):
            status, _ = await cluster.send_request("components/bank/call/read_log", {"start": 0}, key=str(index))
        assert status == (200 if IS_CONTROL else 400), f"status={status}"
        violations = []
        for command in (["upgrade", "bank", build_fixture()], ["deploy", "second", build_fixture()]):
            if (result := await cluster.run_command(*command)).exit_code != 0:
                violations.append(f"`{command[0]}` failed: {result.stderr}")
        return violations


build_fixture()
run_scenario(scenario)
