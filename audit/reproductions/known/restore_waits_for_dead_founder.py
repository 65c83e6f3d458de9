# test: pass
"""One of five nodes is destroyed while a restore adds shards. Running the restore again must finish it."""

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction

from audit.cluster import SMALL_CONTROL_GROUP


def reproduce():
    source = Cluster(1, shard_count=12)
    source.deploy_component("counter", COUNTER_V1, 12)
    source.call_method("counter", "increment", amount=5)
    source.query_json("backup", archive := source.scratch_directory / "archive")
    source.stop_node(1)
    target = Cluster(5, node_flags=SMALL_CONTROL_GROUP)
    node = next(node for node in target.nodes if node not in target.get_shard_status(0)["replicas"])
    if not IS_CONTROL:
        target.stop_node(node)
    for _ in range(3):
        print(result := target.run_command("restore", archive, "--timeout", 30))
        if result.exit_code == 0:
            return target.call_method("counter", "get") != 5, "the restore finished"
    for survivor in target.list_reachable_nodes():
        print(target.run_command("cluster", "vouch", survivor, "--accept-data-loss"))
    exit_code = target.run_command("restore", archive, "--timeout", 30).exit_code
    return (
        True,
        f"three attempts of 30 s failed: {result.stderr}; after `vouch` for each survivor: exit_code={exit_code}",
    )


run_reproduction(reproduce)
