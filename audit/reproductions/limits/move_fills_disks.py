# test: fail requires=root
# known issue: Hangs and crashes
# trigger: A remote session's dead letters, a moved component's events or an accepted move exceed a shard's free space
# effect: A majority of its nodes exit, and again at each start.
# avoid: Act on the alert for disk space.
"""A move must be refused if the destination's disks cannot hold the component. It must not stop nodes.

Six nodes have 4 GiB each, and the two shards share none. A component of 1,800 MiB is moved to the shard whose nodes have
1,920 MiB free, because of a file that stands for other data. The control has no such file. It writes 12 GB.
"""

import os
import time

from support import (
    IS_CONTROL,
    Cluster,
    build_module,
    enter_mount_namespace,
    get_option,
    log_event,
    run_reproduction,
    wait_until,
)

STATE_MIB, FREE_MIB, REPLICA_COUNT = (
    get_option("state-mib", 1800),
    get_option("free-mib", 1920),
    get_option("replicas", 3),
)
ENTRY_BYTES, BATCH_ENTRY_COUNT = 32 << 10, 128


def reproduce():
    module = build_module("bulk_store")
    cluster = Cluster(2 * REPLICA_COUNT, disk_mib=4096, shard_count=2, replica_count=REPLICA_COUNT)
    source_nodes, destination_nodes = (set(cluster.get_shard_status(shard)["replicas"]) for shard in (1, 2))
    log_event(f"{source_nodes=} {destination_nodes=}")
    cluster.deploy_component("store", module, 1)
    cluster.deploy_component("bystander", module, 2)
    store = cluster.connect_client().open_session(shard=1).import_name("store")
    for _ in range((STATE_MIB << 20) // (ENTRY_BYTES * BATCH_ENTRY_COUNT)):
        store.start_call("append_entries", count=BATCH_ENTRY_COUNT, byte_count=ENTRY_BYTES).wait_for_result(180)
    fillers = {node: cluster.get_node_directory(node) / "filler" for node in destination_nodes - source_nodes}
    assert len(fillers) > REPLICA_COUNT // 2, "the shards share a majority"
    for node, path in fillers.items() if not IS_CONTROL else []:
        with path.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, (cluster.list_free_mib()[node - 1] - FREE_MIB) << 20)
    time.sleep(5)
    log_event(f"before the move: free_mib={cluster.list_free_mib()}")

    move = cluster.start_command("move", "store", "--shard", 2, "--max-pause", "10m", "--timeout", 400)
    while move.poll() is None and len(cluster.list_exit_codes()) <= REPLICA_COUNT // 2:
        wait_until(lambda: move.poll() is not None, 10)
        log_event(f"free_mib={cluster.list_free_mib()} exit_codes={cluster.list_exit_codes()}")
    time.sleep(5)
    if not (exit_codes := cluster.list_exit_codes()):
        return False, f"no node stopped; move: {move.communicate()[0]}"
    log_event(cluster.get_log_path(min(exit_codes)).read_text().splitlines()[-1])

    for _ in range(3):
        for node in cluster.list_exit_codes():
            cluster.start_node(node)
        wait_until(lambda: len(cluster.list_exit_codes()) >= len(exit_codes), 15)
        log_event(f"after a restart: exit_codes={cluster.list_exit_codes()} free_mib={cluster.list_free_mib()}")
    commands = [["call", "bystander", "increment_counter"], ["terminate", "store"]]
    results = {command[0]: cluster.run_command(*command, "--timeout", 5).exit_code for command in commands}
    return (
        True,
        f"the move stopped nodes: {exit_codes=}; after 3 restarts {cluster.list_exit_codes()}; commands: {results}",
    )


enter_mount_namespace()
run_reproduction(reproduce)
