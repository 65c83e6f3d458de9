# test: pass
"""A continuous backup holds and has released events that a shard's only surviving replica lacks. After `cluster recover`,
the backup is started again in its directory.

Restoring the directory's newest cut must yield every event that an `only_backed_up` consumer has read. In the control the
survivor is current.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(os.environ["VATWORK_CHECKOUT"]) / "audit/reproductions/operator"))
from support import IS_CONTROL, Cluster, run_reproduction, wait_until

MODULE = Path(os.environ["VATWORK_COMPONENTS"]) / "event_source.wasm"


def list_event_ids(cluster, **options):
    status, page = cluster.send_http("/v1/streams/numbers/read", options)
    assert status == 200 and not page["unavailable_partitions"], page
    return [event["id"] for event in page["events"]]


def reproduce():
    cluster = Cluster(3, 1)
    directory = cluster.root / "backup"
    cluster.query_json("deploy", "source", MODULE)
    cluster.call_method("source", "append_events", count=10)
    backup = cluster.start_command("backup", directory, "--continuous")
    assert wait_until(lambda: len(list_event_ids(cluster, only_backed_up=True)) == 10, 30)
    shard = cluster.get_status()["shards"][1]
    replica_nodes = shard["replicas"]
    survivor = next(node for node in replica_nodes if node != shard["leader"])
    lost_nodes = [node for node in replica_nodes if node != survivor]

    if not IS_CONTROL:
        cluster.stop_nodes([survivor], signal.SIGTERM)
    cluster.call_method("source", "append_events", count=10)
    assert wait_until(lambda: len(list_event_ids(cluster, only_backed_up=True)) == 20, 15)
    released_ids = list_event_ids(cluster, only_backed_up=True)
    if not IS_CONTROL:
        cluster.signal_nodes(lost_nodes, signal.SIGSTOP)
        cluster.start_node(survivor)
    cluster.stop_nodes(lost_nodes)
    cluster.recover_cluster(lost_nodes)
    recovery_time_us = time.time() * 1e6
    # The recovery has revoked every token, so the backup starts again with the new one in the configuration.
    backup.kill()
    backup.wait()
    backup = cluster.start_command("backup", directory, "--continuous")

    def has_later_cut():
        return cluster.query_json("backup", directory, "--status")["newest_unix_time_us"] > recovery_time_us

    wait_until(lambda: backup.poll() is not None or has_later_cut(), 30, 0.5)
    backup.terminate()
    print(*backup.communicate())
    cluster.stop_nodes()
    restored = Cluster(1)
    restored.query_json("restore", directory)
    missing_count = len(set(released_ids) - set(list_event_ids(restored)))
    return missing_count == 0, (
        f"the newest cut lacks missing_count={missing_count} of released_count={len(released_ids)} events; "
        f"the backup has exit_code={backup.returncode}"
    )


run_reproduction(reproduce)
