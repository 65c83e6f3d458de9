# test: pass
"""A voter is down and being replaced, a second loses its disk, and the first returns. The shard must serve again.

The control lets the first return before its replacement begins.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    flags = ["--snapshot-mib-per-s", "1", "--log-truncation-mib", "4", "--log-retention-mib", "4"]
    module, cluster = build_module("party"), Cluster(4, flags)
    cluster.deploy_component("party", module)
    party = cluster.connect_client().open_session().import_name("party")
    for seed in range(80):
        party.call("store_blob", seed=seed)
    shard = cluster.get_shard_status(1)
    wiped = shard["leader"]
    stopped = next(node for node in shard["replicas"] if node != wiped)
    cluster.stop_node(stopped)
    time.sleep(3 if IS_CONTROL else 27)
    cluster.call_method("party", "record_event", event="last")
    cluster.print_status()
    cluster.stop_node(wiped)
    cluster.wipe_node(wiped)
    cluster.start_node(wiped)
    cluster.start_node(stopped)
    result = cluster.run_command("call", "party", "get_events", "--timeout", 90)
    cluster.print_status()
    return (
        "last" not in result.stdout,
        f"with every node up and one disk lost: {result.stdout or cluster.list_shards()[1]}",
    )


run_reproduction(reproduce)
