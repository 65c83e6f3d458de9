# test: pass
"""With `#[must_complete]`, a join that exceeds a limit must hold the queue, so that no later timer passes it.

An escrow joins 300 valid results of 10 KB, which exceed its limits only while it decodes them. The control joins 30.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

RESULT_COUNT = 30 if IS_CONTROL else 300


def reproduce():
    module, cluster = build_module("joined_statements"), Cluster(1)
    for name in ("escrow", "peer"):
        cluster.deploy_component(name, module)
    cluster.call_method("escrow", "begin_trade", peer=refer_to("peer"), count=RESULT_COUNT, timeout_ms=10_000)

    def get_events():
        if "suspended" in cluster.run_command("inspect", "escrow").stdout:
            return ["suspended"]
        result = cluster.run_command("call", "escrow", "get_events", "--timeout", 2)
        return result.exit_code == 0 and result.parse_json()

    assert (events := wait_until(get_events, 60)), "the join did not finish"
    letters = cluster.run_command("dead-letters", "escrow").stdout
    has_refund = "refunded" in events
    assert not has_refund or "settle_trade" in letters, "missed trigger: the results arrived after the timeout"
    return has_refund, f"{events=} {letters=}"


run_reproduction(reproduce)
