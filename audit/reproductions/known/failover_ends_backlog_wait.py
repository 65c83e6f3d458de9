# test: pass
# test: pass --kill
"""A due timer must wait for a reported backlog that advances, also after its shard's leader has changed.

A payer commits a burst and then a payment, before the escrow's timer is set. The links have a delay of 20 ms, so the
burst takes several seconds. The leader of the escrow's shard gets SIGTERM, or SIGKILL with `--kill`, once the timer
has waited for 4 s. The control stops no node.
"""

import re
import signal
import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

TIMER_DELAY_S, OVERDUE_S = 0.5, 4


def separate_leaders(cluster):
    """A node that the machine's load has starved gets no leadership for 90 s, unless it restarts."""
    restarted_processes = set()

    def are_leaders_separate():
        if len({shard["leader"] for shard in cluster.list_shards()[1:]}) == 2:
            return True
        logs = "".join(cluster.get_log_path(node).read_text() for node in cluster.nodes)
        for node, boot_id in set(re.findall(r"starved node node=(\d+) boot_id=(\d+)", logs)) - restarted_processes:
            restarted_processes.add((node, boot_id))
            cluster.stop_node(int(node), signal.SIGTERM)
            cluster.start_node(int(node))
            assert cluster.wait_until_healthy(60)
        return False

    assert wait_until(are_leaders_separate, 90)


def reproduce():
    module, cluster = build_module("party"), Cluster(shard_count=2, has_proxy=True)
    for name, shard in (("payer", 1), ("escrow", 2)):
        cluster.deploy_component(name, module, shard)
    separate_leaders(cluster)
    payer_leader = cluster.get_shard_status(1)["leader"]
    escrow = cluster.connect_client(payer_leader).open_session(shard=2).import_name("escrow")
    cluster.set_link_delay(0.02)
    cluster.call_method("payer", "send_payment", escrow=refer_to("escrow"), backlog_count=9000)
    escrow.call("set_deadline", delay_ms=int(TIMER_DELAY_S * 1000))
    start_s = time.monotonic()
    time.sleep(TIMER_DELAY_S + OVERDUE_S)
    assert not escrow.call("get_events"), "missed trigger: the timer did not wait for 4 s"
    stopped_nodes = []
    # The payer's next report can reach the new leader before it reads its timers.
    while not IS_CONTROL and len(stopped_nodes) < 4 and not escrow.call("get_events"):
        stopped_nodes.append(node := cluster.get_shard_status(2)["leader"])
        cluster.stop_node(node, signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        escrow.call("get_events")
        cluster.start_node(node)
        assert cluster.wait_until_healthy(90)
    times_s = {}

    def record_events():
        for event in escrow.call("get_events"):
            times_s.setdefault(event, round(time.monotonic() - start_s, 1))
        return len(times_s) == 2

    assert wait_until(record_events, 180), f"{times_s=}"
    return list(times_s) != ["payment", "timeout"], f"{times_s=} {payer_leader=} {stopped_nodes=}"


run_reproduction(reproduce)
