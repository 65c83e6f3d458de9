# test: race
"""A delayed copy of a finished `deploy` does not take the name from the next deployment.

The connection that carries the first deployment's `BindName` is held, so the command resends elsewhere and succeeds.
The component is terminated, and the name is deployed again over a slow link. The held bytes arrive between that
deployment's `UnbindName` and `BindName`. The control holds nothing.
"""

from harness import COUNTER_MODULE, IS_CONTROL, PromiseViolation, log_event, open_cluster, run_reproduction
from selective_proxies import SelectiveProxyCluster

# With this name, only `BindName` and `UnbindName` have `BINDING_SIZES` after the module's upload.
NAME = "n" * 120
BINDING_SIZES = range(205, 229)


def count_bindings(sizes: list[int]) -> int:
    upload_index = next((index for index, size in enumerate(sizes) if size > 10_000), len(sizes))
    return sum(size in BINDING_SIZES for size in sizes[upload_index:])


async def run_scenario() -> str:
    async with open_cluster(3, (), SelectiveProxyCluster, shard_count=1) as (cluster, _):
        cluster.should_hold = None if IS_CONTROL else lambda sizes: count_bindings(sizes) == 1
        first_component = (await cluster.query_json("deploy", NAME, COUNTER_MODULE))["component"]
        assert cluster.should_hold is None, "missed trigger: no chunk was held"
        await cluster.query_json("terminate", NAME)

        def release_before_binding(sizes: list[int]) -> bool:
            if count_bindings(sizes) == 3:
                cluster.release_event.set()
            return False

        cluster.should_hold, cluster.one_way_delay_s = release_before_binding, 0.05
        result = await cluster.run_command("deploy", NAME, COUNTER_MODULE, "--replaces", first_component)
        for command in (("audit",), ("list", "--all")):
            log_event((await cluster.run_command(*command)).stdout.replace(NAME, "NAME"))
        if result.exit_code != 0:
            raise PromiseViolation(f"`deploy` of a terminated component's name failed: {result.stderr!r}")
        binding_count = (await cluster.run_command("audit")).stdout.count(" bind name=")
        assert IS_CONTROL or binding_count == 3, f"missed trigger: the copy did not take the name: {binding_count=}"
    return "the second deployment succeeded"


run_reproduction(run_scenario)
