# test: fail requires=root
# known issue: Hangs and crashes
# trigger: A remote session's dead letters, a moved component's events or an accepted move exceed a shard's free space
# effect: A majority of its nodes exit, and again at each start.
# avoid: Act on the alert for disk space.
"""Events must stop at the reserve of the disks that store them, wherever their component runs.

Six nodes have 4 GiB each, and the two shards share none. A file that stands for other data leaves the nodes of shard 1
1,100 MiB, which is more than their reserve. A producer of shard 1 is moved to shard 2, and appends up to 1,500 MiB of
events. The control does not move it.
"""

import os
import time

from support import IS_CONTROL, Cluster, build_module, enter_mount_namespace, get_option, log_event, run_reproduction
from vatwork import errors

FREE_MIB, MAX_APPENDED_MIB = get_option("free-mib", 1100), 1500


def reproduce():
    module, cluster = build_module("bulk_store"), Cluster(6, disk_mib=4096, shard_count=2)
    home_nodes, host_nodes = (set(cluster.get_shard_status(shard)["replicas"]) for shard in (1, 2))
    assert not home_nodes & host_nodes, f"{home_nodes=} {host_nodes=}"
    for name in "producer", "bystander":
        cluster.deploy_component(name, module, 1)
    if not IS_CONTROL:
        cluster.query_json("move", "producer", "--shard", 2)
    producer = cluster.connect_client().open_session(shard=1 if IS_CONTROL else 2).import_name("producer")
    for node in home_nodes:
        with (cluster.get_node_directory(node) / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, (cluster.list_free_mib()[node - 1] - FREE_MIB) << 20)

    for appended_mib in range(0, MAX_APPENDED_MIB, 2):
        try:
            producer.start_call("append_events", count=64, byte_count=32 << 10).wait_for_result(20)
        except errors.ResultTimeoutError:
            break
        if appended_mib % 100 == 0:
            log_event(f"{appended_mib=} free_mib={cluster.list_free_mib()}")
        if len(cluster.list_exit_codes()) >= 2:
            break
    description = f"{appended_mib=} exit_codes={(exit_codes := cluster.list_exit_codes())}"
    for node in exit_codes:
        cluster.start_node(node)
    time.sleep(10 if exit_codes else 0)
    call = cluster.run_command("call", "bystander", "increment_counter", "--timeout", 5)
    description += f"; after a restart {cluster.list_exit_codes()}" if exit_codes else ""
    return exit_codes, f"{description}; a bystander's exit_code={call.exit_code} free_mib={cluster.list_free_mib()}"


enter_mount_namespace()
run_reproduction(reproduce)
