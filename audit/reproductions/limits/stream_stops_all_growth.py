# test: fail requires=root
# known issue: Hangs and crashes
# trigger: Retained events exceed the available space
# effect: Every component's growth waits, and nothing frees them until they expire.
# avoid: Restart the nodes with a lower `stream_retention_mib`.
"""On a filling disk the largest component must stop first, and its termination must return the space.

Three nodes have 4 GiB each and the default six shards. A file of `--filler-mib` shortens the run. One producer in each
of `--producers` shards appends events until it stalls, and is then terminated. A component of a few bytes must be able
to store 100 bytes before and after that. In the control the producers store the same bytes in a collection.
"""

import os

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
from vatwork import errors

FILLER_MIB, PRODUCER_COUNT = get_option("filler-mib", 2300), get_option("producers", 1)
METHOD, STALL_TIMEOUT_S, RECOVERY_TIMEOUT_S = "append_entries" if IS_CONTROL else "append_events", 15, 40


def can_finish(call, timeout_s):
    try:
        return call.wait_for_result(timeout_s) is not None
    except errors.ResultTimeoutError:
        return False


def reproduce():
    module, cluster = build_module("bulk_store"), Cluster(3, disk_mib=4096, shard_count=6)
    for node in cluster.nodes if FILLER_MIB else []:
        with (cluster.get_node_directory(node) / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, FILLER_MIB << 20)
    client, producers = cluster.connect_client(), []
    for shard in range(1, PRODUCER_COUNT + 1):
        cluster.deploy_component(f"producer-{shard}", module, shard)
        producers.append(client.open_session(shard=shard).import_name(f"producer-{shard}"))
    cluster.deploy_component("account", module, 6)
    account, appended_mib = client.open_session(shard=6).import_name("account"), 0

    # Smaller calls use what space the larger ones have left.
    for count, byte_count in (64, 32 << 10), (4, 32 << 10):
        while True:
            calls = [producer.start_call(METHOD, count=count, byte_count=byte_count) for producer in producers]
            if not all(can_finish(call, STALL_TIMEOUT_S) for call in calls):
                break
            appended_mib += len(calls) * count * byte_count / 2**20
        log_event(f"the producers have stalled: {appended_mib=} free_mib={cluster.list_free_mib()}")
        if IS_CONTROL or max(cluster.list_free_mib()) < 1100:
            break

    call = account.start_call("append_entries", count=1, byte_count=100)
    grows_beside_producers = can_finish(call, 10)
    log_event(f"{grows_beside_producers=} free_mib={cluster.list_free_mib()}")
    for shard in range(1, PRODUCER_COUNT + 1):
        cluster.query_json("terminate", f"producer-{shard}")
    grows_after_termination = wait_until(lambda: can_finish(call, 5), RECOVERY_TIMEOUT_S)
    return not (grows_beside_producers and grows_after_termination), (
        f"{appended_mib=} {grows_beside_producers=} {grows_after_termination=} free_mib={cluster.list_free_mib()}"
    )


enter_mount_namespace()
run_reproduction(reproduce)
