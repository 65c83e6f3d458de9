# test: fail requires=root
# known issue: Hangs and crashes
# trigger: A node's disk is completely full
# effect: It [fails at each start](journal/bugs/other-shard-fills-disks.md), so no `terminate` can free its space.
# avoid: Grow the file system, or keep a file on it that you can delete.
"""A node whose disk has filled must be able to start, so that an operator can delete a component's data.

A component stores 64 MiB. A file that stands for other data then takes all free space. The control leaves 100 MiB.
"""

from support import IS_CONTROL, Cluster, build_module, enter_mount_namespace, log_event, run_reproduction


def reproduce():
    module, cluster = build_module("bulk_store"), Cluster(1, disk_mib=1024, shard_count=1, replica_count=1)
    cluster.deploy_component("store", module)
    for _ in range(16):
        cluster.call_method("store", "append_entries", count=128, byte_count=32 << 10)
    cluster.stop_node(1)
    cluster.fill_disk(1, 100 if IS_CONTROL else 0)
    for _ in range(3):
        cluster.start_node(1)
        if cluster.run_command("terminate", "store", "--timeout", 10).exit_code == 0:
            return False, f"the component has terminated; free_mib={cluster.list_free_mib()}"
        assert (exit_codes := cluster.list_exit_codes()), "the node runs, but `terminate` failed"
    log_event(cluster.get_log_path(1).read_text().splitlines()[-1])
    return True, f"after 3 starts: {exit_codes=} free_mib={cluster.list_free_mib()}"


enter_mount_namespace()
run_reproduction(reproduce)
