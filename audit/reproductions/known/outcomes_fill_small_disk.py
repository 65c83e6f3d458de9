# test: pass requires=root
# test: pass requires=root --default-quota
"""A client with `client_quota_mib=4` must not stop a node by filling its disk.

It needs root. One session has 400 calls saved at a suspended component, and each returns 1 MB after the resumption.
The disk of one node is scaled down to 256 MiB, and the others have 4 GiB. The control's results have 100 bytes.
With `--default-quota`, the quota follows the disks.
"""

import sys
import time
from pathlib import Path

from support import IS_CONTROL, Cluster, audit_cluster, build_module, run_reproduction, wait_until

sys.path.append(str(Path(__file__).parent.parent / "replication"))
from loop_disks import LoopDiskCluster, enter_mount_namespace

CALL_COUNT, RESULT_BYTES = 400, 100 if IS_CONTROL else 1_000_000


class SmallDiskCluster(LoopDiskCluster):
    def start_node(self, node: int) -> None:
        self.disk_bytes = 4 << 30 if node != 3 else 256 << 20
        super().start_node(node)


def reproduce():
    module, audit_cluster.Cluster = build_module("party"), SmallDiskCluster
    quota_flags = [] if "--default-quota" in sys.argv else ["--client-quota-mib", "4"]
    cluster = Cluster(node_flags=[*quota_flags, "--log-truncation-mib", "8"])
    cluster.deploy_component("party", module)
    client = cluster.connect_client()
    party = client.open_session(sheds_load=False).import_name("party")
    cluster.query_json("suspend", "party")
    calls = [
        party.start_call("append_number", number=number, work_bytes=0, result_bytes=RESULT_BYTES)
        for number in range(CALL_COUNT)
    ]
    calls[-1].wait_for_ack()
    # The client exits, so nothing discards the results.
    client.close()
    cluster.query_json("resume", "party")
    start_s = time.monotonic()

    def list_exited_nodes():
        return [node for node in cluster.nodes if not cluster.is_running(node)]

    def has_finished():
        summary = cluster.query_json("list")[0]
        return summary["queued_event_count"] == 0 or "disk space" in str(summary["wait"])

    # A node must survive until the calls have finished or wait for disk space, however long they take, and for 25 s more.
    assert wait_until(lambda: list_exited_nodes() or has_finished(), 240, 1), "the calls have not finished"
    if not wait_until(list_exited_nodes, 25):
        return False, f"every node runs after elapsed_s={time.monotonic() - start_s:.1f}"
    elapsed_s = time.monotonic() - start_s
    time.sleep(5)
    exited_nodes = list_exited_nodes()
    return True, f"{exited_nodes=} after {elapsed_s=:.1f}: {cluster.get_log_path(exited_nodes[0]).read_text()[-300:]}"


enter_mount_namespace()
run_reproduction(reproduce)
