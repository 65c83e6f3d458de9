# test: fail requires=root
# known issue: Hangs and crashes
# trigger: A node is lost, and another lacks the space for its replicas
# effect: The repair fills that node's disk, and every shard stops.
# avoid: Keep room on each node for a lost one's replicas.
"""The loss of one node of four must not stop the others.

Four nodes have 4 GiB each, and four shards with three replicas. Two shards store 1,040 MiB each. Files that stand for
other data then leave each node 1,060 MiB, which is more than its reserve. One node is killed, and its replicas are
replaced after 20 s. The control has no such files. It writes 10 GB.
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

STATE_MIB, FREE_MIB = get_option("state-mib", 1040), get_option("free-mib", 1060)
ENTRY_BYTES, BATCH_ENTRY_COUNT, SHARDS = 32 << 10, 128, range(1, 5)


def reproduce():
    module, cluster = build_module("bulk_store"), Cluster(4, disk_mib=4096, shard_count=len(SHARDS))
    replicas = {shard: set(cluster.get_shard_status(shard)["replicas"]) for shard in SHARDS}
    large_shards = [1, next(shard for shard in SHARDS if replicas[shard] != replicas[1])]
    killed_node = min(replicas[large_shards[0]] & replicas[large_shards[1]])
    log_event(f"{replicas=} {large_shards=} {killed_node=}")
    client = cluster.connect_client()
    for shard in SHARDS:
        cluster.deploy_component(f"store-{shard}", module, shard)
    stores = [client.open_session(shard=shard).import_name(f"store-{shard}") for shard in large_shards]
    for _ in range((STATE_MIB << 20) // (ENTRY_BYTES * BATCH_ENTRY_COUNT)):
        calls = [
            store.start_call("append_entries", count=BATCH_ENTRY_COUNT, byte_count=ENTRY_BYTES) for store in stores
        ]
        [call.wait_for_result(180) for call in calls]
    time.sleep(10)
    for node, free_mib in zip(cluster.nodes, cluster.list_free_mib(), strict=False):
        if free_mib > FREE_MIB and not IS_CONTROL:
            with (cluster.get_node_directory(node) / "filler").open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, (free_mib - FREE_MIB) << 20)

    def list_serving_shards():
        calls = {
            shard: cluster.start_command("call", f"store-{shard}", "increment_counter", "--timeout", 8)
            for shard in SHARDS
        }
        return [shard for shard, call in calls.items() if call.wait() == 0]

    assert cluster.wait_until_healthy(30) and len(list_serving_shards()) == len(SHARDS)
    log_event(f"the cluster is healthy: free_mib={cluster.list_free_mib()}")
    cluster.stop_node(killed_node)

    def has_repair_ended():
        log_event(f"free_mib={cluster.list_free_mib()} exit_codes={cluster.list_exit_codes()}")
        return cluster.list_exit_codes() or cluster.wait_until_healthy(8)

    time.sleep(20)
    assert wait_until(has_repair_ended, 200), "the repair has not ended"
    time.sleep(5)
    exit_codes, serving_shards = cluster.list_exit_codes(), list_serving_shards()
    description = f"after the loss of node={killed_node}: {exit_codes=} {serving_shards=}"
    if exit_codes:
        for node in [killed_node, *exit_codes]:
            cluster.start_node(node)
        time.sleep(20)
        description += (
            f"; after all are started: exit_codes={cluster.list_exit_codes()} serving_shards={list_serving_shards()}"
        )
    return exit_codes or len(serving_shards) < len(SHARDS), f"{description} free_mib={cluster.list_free_mib()}"


enter_mount_namespace()
run_reproduction(reproduce)
