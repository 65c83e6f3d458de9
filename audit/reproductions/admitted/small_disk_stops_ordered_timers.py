# test: fail requires=root
# known issue: Hangs and crashes
# trigger: A client exits with saved calls whose outcomes exceed one replica's available space
# effect: The called component's ordered timers wait behind those calls, although a majority has space.
# avoid: End the session, or free space on that replica.
"""A component's ordered timers must run although one replica's disk is small and a client has exited.

It needs root. The client has 400 calls saved at the suspended component, and each returns 1 MB. One node's disk has
256 MiB, and the others have 4 GiB. The control's results have 100 bytes.
With `--remote`, the session is in another shard, and no node may exit.
"""

import os
import re
import sys
import time
from pathlib import Path

from support import IS_CONTROL, Cluster, audit_cluster, build_module, run_reproduction, wait_until

sys.path.append(str(Path(os.environ["VATWORK_CHECKOUT"]) / "audit/reproductions/replication"))
from loop_disks import LoopDiskCluster, enter_mount_namespace

IS_REMOTE = "--remote" in sys.argv
CALL_COUNT, RESULT_BYTES = 400, 100 if IS_CONTROL else 1_000_000


class SmallDiskCluster(LoopDiskCluster):
    def start_node(self, node: int) -> None:
        self.disk_bytes = 4 << 30 if node != 3 else 256 << 20
        super().start_node(node)


def reproduce():
    module, audit_cluster.Cluster = build_module("timed_contract"), SmallDiskCluster
    cluster = Cluster(node_flags=["--log-truncation-mib", "8"], shard_count=1 + IS_REMOTE)
    cluster.deploy_component("escrow", module)
    client = cluster.connect_client()
    escrow = client.open_session(sheds_load=False, shard=1 + IS_REMOTE).import_name("escrow")
    cluster.call_method("escrow", "set_timeout", delay_ms=5000)
    cluster.query_json("suspend", "escrow")
    calls = [escrow.start_call("get_statement", byte_count=RESULT_BYTES) for _ in range(CALL_COUNT)]
    calls[-1].wait_for_ack()
    client.close()
    cluster.query_json("resume", "escrow")

    def list_exited_nodes():
        return [node for node in cluster.nodes if not cluster.is_running(node)]

    def has_timer_run():
        return bool(re.search(r"^Timers +0$", cluster.run_command("inspect", "escrow").stdout, re.MULTILINE))

    def is_queue_empty():
        return cluster.query_json("list")[0]["queued_event_count"] == 0

    start_s = time.monotonic()
    if IS_REMOTE:
        wait_until(lambda: list_exited_nodes() or is_queue_empty(), 200, 2)
        exited_nodes = wait_until(list_exited_nodes, 15)
        logs = [cluster.get_log_path(node).read_text()[-300:] for node in exited_nodes or []]
        return bool(exited_nodes), f"{exited_nodes=} elapsed_s={time.monotonic() - start_s:.0f} {logs=}"
    has_run = wait_until(has_timer_run, 35, 1)
    summary = cluster.query_json("list")[0]
    return (
        not has_run,
        f"{has_run=} queued_event_count={summary['queued_event_count']} wait={summary.get('wait')} exited_nodes={list_exited_nodes()}",
    )


enter_mount_namespace()
run_reproduction(reproduce)
