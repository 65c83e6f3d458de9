# test: pass
"""A dedicated shard gets only explicitly placed components, also in a restore.

The backup is taken while a component spawns others in any shard. Two nodes of the target pause for a few seconds near
the end of the restore, so the restored component serves before the command finishes. The control pauses no node.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until

from audit.cluster import SMALL_CONTROL_GROUP

BATCH_COUNT, BATCH_SIZE = 600, 4


def create_archive(module):
    """Returns the archive and the hub's ID. The blobs prolong the restore."""
    cluster = Cluster(1)
    cluster.deploy_component("factory", module)
    cluster.deploy_component("party", build_module("party"))
    for seed in range(80):
        assert cluster.send_http(1, "/v1/components/party/call/store_blob", {"seed": seed})[0] == 200
    hub = cluster.query_json("deploy", "hub", module, "--dedicated")["component"]
    module_hash = cluster.query_json("upload", module)["module"]
    cluster.call_method(
        "factory", "start_spawning", spawner={"$ref": "spawner"}, module=module_hash, batch_count=BATCH_COUNT
    )
    archive = cluster.scratch_directory / "archive"
    cluster.query_json("backup", archive, "--rate", 200)
    cluster.stop_node(1)
    return archive, hub


def reproduce():
    archive, hub = create_archive(build_module("factory"))
    target = Cluster(9, node_flags=SMALL_CONTROL_GROUP, shard_count=3)
    *other_shards, shard = target.list_shards()
    assert all(set(other["replicas"]).isdisjoint(shard["replicas"]) for other in other_shards)
    # The archive has no rows for this shard, so only the last step of the restore waits for it.
    paused_nodes = [] if IS_CONTROL else shard["replicas"][:2]
    initial_mib = target.measure_disk_mib()
    restore = target.start_command("restore", archive)
    assert wait_until(lambda: target.measure_disk_mib() > initial_mib + 20, 30, 0.01)
    for node in paused_nodes:
        target.pause_node(node)
    assert wait_until(lambda: target.send_http(1, "/v1/components/factory/call/get_spawned_count")[0] == 200, 20)
    time.sleep(1)
    for node in paused_nodes:
        target.resume_node(node)
    print(restore.communicate(timeout=60)[0])
    assert restore.returncode == 0
    assert wait_until(lambda: target.call_method("factory", "get_spawned_count") == BATCH_COUNT * BATCH_SIZE, 40)
    shard_prefix = hub.split(".")[0] + "."
    components = [entry["component"] for entry in target.query_json("list")]
    misplaced = [component for component in components if component.startswith(shard_prefix) and component != hub]
    return misplaced, f"the dedicated shard of hub={hub} has {len(misplaced)} other components: {misplaced[:5]}"


run_reproduction(reproduce)
