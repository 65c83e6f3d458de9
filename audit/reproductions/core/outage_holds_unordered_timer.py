# test: fail
# known issue: Hangs and crashes
# trigger: A component has used up its credit for an unavailable or suspended callee
# effect: Its unordered timers wait for that callee. The deadlines of its decisions do not.
# avoid: Run a watchdog in a component that sends little.
"""An unordered timer must not wait for another shard.

The market, the escrow and the feeder share a shard. The market's earlier messages each send a report of 100 kB to an
archive, whose shard is unavailable. The market's watchdog is due after 2 s, and does not involve the archive.
With `--suspend`, the archive is suspended instead. The control has the same reports and no outage.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

TIMEOUT_S, MAX_LATENESS_S = 2, 25


def reproduce():
    module, cluster = build_module("deadline_market"), Cluster(4, shard_count=4, replica_count=1)
    call, nodes = cluster.call_method, [shard["leader"] for shard in cluster.list_shards()]
    archive_shard = next(shard for shard in range(1, 5) if nodes.count(nodes[shard]) == 1)
    shard = next(shard for shard in range(1, 5) if shard != archive_shard)
    cluster.deploy_component("archive", module, archive_shard)
    for name in ("market", "witness", "escrow", "feeder"):
        cluster.deploy_component(name, module, shard)
    call("feeder", "set_archive", archive=refer_to("archive"))
    has_outage = not IS_CONTROL and "--suspend" not in sys.argv
    if has_outage:
        cluster.stop_node(nodes[archive_shard])
    elif not IS_CONTROL:
        cluster.query_json("suspend", "archive")

    call("market", "start_watchdog", escrow=refer_to("escrow"), timeout_ms=TIMEOUT_S * 1000)
    call("feeder", "queue_reports", market=refer_to("market"), message_count=150, byte_count=100_000)
    call("witness", "open_trade", id=2, escrow=refer_to("escrow"), timeout_ms=TIMEOUT_S * 1000)
    assert wait_until(lambda: "2 Aborted" in call("escrow", "get_verdicts"), 20), "the witness did not abort"
    has_alarm = wait_until(lambda: "alarm" in call("escrow", "get_verdicts"), MAX_LATENESS_S, 0.5)
    processed_count, wait = call("market", "get_processed_count"), cluster.query_json("inspect", "market").get("wait")
    if has_outage:
        cluster.start_node(nodes[archive_shard])
    elif not IS_CONTROL:
        cluster.query_json("resume", "archive")
    start_s = time.monotonic()
    assert wait_until(lambda: "alarm" in call("escrow", "get_verdicts"), 60), "no alarm after the outage"
    return not has_alarm, (
        f"{MAX_LATENESS_S} s after the deadline: {has_alarm=} {processed_count=} {wait=}; "
        f"the alarm came {time.monotonic() - start_s:.1f} s after the archive's return"
    )


run_reproduction(reproduce)
