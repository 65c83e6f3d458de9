# test: fail requires=root
# known issue: Hangs and crashes
# trigger: Large components move at once into different shards of one node
# effect: Each shard [counts the same space](journal/bugs/other-shard-fills-disks.md), so the moves use up the reserve and can stop the node.
# avoid: Move large components one at a time.
"""Moves that fit only singly must not all be accepted.

Each of two nodes has three shards, and a reserve of 256 MiB. Three components of 64 MiB move to the node that has
96 MiB available, each into another shard. The control moves them one at a time.
"""

import time

from support import IS_CONTROL, Cluster, build_module, enter_mount_namespace, log_event, run_reproduction, wait_until

COMPONENT_COUNT, STATE_MIB, AVAILABLE_MIB, RESERVE_MIB = 3, 64, 96, 256


def reproduce():
    module = build_module("bulk_store")
    cluster = Cluster(2, disk_mib=4 * RESERVE_MIB, shard_count=2 * COMPONENT_COUNT, replica_count=1)
    cluster.query_json("cluster", "placement", "off")
    sources, destinations = (
        [entry["shard"] for entry in cluster.list_shards() if entry["shard"] and entry["leader"] == node]
        for node in cluster.nodes
    )
    client = cluster.connect_client()
    for shard in sources:
        cluster.deploy_component(f"store-{shard}", module, shard)
        store = client.open_session(shard=shard).import_name(f"store-{shard}")
        for _ in range(STATE_MIB // 4):
            store.start_call("append_entries", count=128, byte_count=32 << 10).wait_for_result(60)
    cluster.fill_disk(2, RESERVE_MIB + AVAILABLE_MIB)
    time.sleep(5)
    log_event(f"before the moves: free_mib={cluster.list_free_mib()}")

    moves = []
    for source, destination in zip(sources, destinations, strict=True):
        flags = ("--shard", destination, "--max-pause", "60s")
        moves.append(cluster.start_command("move", f"store-{source}", *flags))
        if IS_CONTROL:
            moves[-1].wait()
            time.sleep(5)
    wait_until(lambda: cluster.list_exit_codes() or all(move.poll() is not None for move in moves), 40)
    print(*(move.communicate()[0] for move in moves if move.poll() is not None))
    moved_count, exit_codes = sum(move.returncode == 0 for move in moves), cluster.list_exit_codes()
    return exit_codes or moved_count * STATE_MIB > AVAILABLE_MIB, (
        f"{moved_count=} move_exit_codes={[move.poll() for move in moves]} {exit_codes=} free_mib={cluster.list_free_mib()}"
    )


enter_mount_namespace()
run_reproduction(reproduce)
