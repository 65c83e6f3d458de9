# test: pass requires=root
"""`add-shard` survives the failure of a chosen node, and a slow disk needs no operator.

It needs root. The disk of one node of four stops completing writes, and shards are then added.
The control kills that node instead, right before the same command.
"""

from harness import IS_CONTROL, PromiseViolation, log_event, open_cluster, print_status, run_reproduction
from loop_disks import LoopDiskCluster, enter_mount_namespace

FAULTY_NODE = 3
COMMAND_TIMEOUT_S = 60


async def run_scenario() -> str:
    async with open_cluster(4, (), LoopDiskCluster, shard_count=4) as (cluster, _):
        if IS_CONTROL:
            await cluster.stop_node(FAULTY_NODE)
        else:
            cluster.freeze_disk(FAULTY_NODE)
        addition = await cluster.run_command("cluster", "add-shard", "--count", 2, "--timeout", COMMAND_TIMEOUT_S)
        log_event(f"add-shard: {addition}")
        backup = await cluster.run_command("backup", cluster.directory / "backup", "--timeout", 10)
        log_event(f"backup: {backup}")
        await print_status(cluster)
        status = await cluster.get_status()
        unavailable_shards = [entry["shard"] for entry in status["shards"] if entry["health"] == "unavailable"]
        unready_nodes = {entry["node"] for entry in status["nodes"] if entry["state"] != "ready"} - {FAULTY_NODE}
        if addition.exit_code != 0 and unavailable_shards:
            raise PromiseViolation(
                f"shards={unavailable_shards} have no leader after {COMMAND_TIMEOUT_S} s, the intact "
                f"nodes={sorted(unready_nodes)} are not ready, and backup has exit_code={backup.exit_code}"
            )
        return "no shard waits for the faulty node"


enter_mount_namespace()
run_reproduction(run_scenario)
