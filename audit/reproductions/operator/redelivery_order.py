# test: pass
"""`dead-letters --redeliver-all` must deliver the dead letters oldest first.

A sender sends 5 one-way messages and terminates while the receiver has a defect, so the messages and then the
termination proof become dead letters. The control redelivers them with one command each.
"""

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until


def run_scenario():
    module, _ = build_agent()
    cluster = Cluster()
    for name, shard in (("escrow", 1), ("contract", 2)):
        cluster.query_json("deploy", name, module, "--shard", shard)
    cluster.call_method("escrow", "monitor_peer", target=create_root_reference("contract"))
    cluster.call_method("escrow", "set_failing", is_failing=True)
    payments = [f"payment {index}" for index in range(5)]
    cluster.call_method(
        "contract", "send_entries", target=create_root_reference("escrow"), entries=payments, exits=True
    )
    assert wait_until(lambda: len(cluster.query_json("dead-letters", "escrow")) == 6, 20)
    letters = cluster.query_json("dead-letters", "escrow")
    assert [letter["entry_point"] for letter in letters[:5]] == ["record_entry"] * 5, letters
    cluster.call_method("escrow", "set_failing", is_failing=False)
    for flags in [["--redeliver", letter["sequence"]] for letter in letters] if IS_CONTROL else [["--redeliver-all"]]:
        cluster.query_json("dead-letters", "escrow", *flags)
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_log")) == 6, 20)
    log = cluster.call_method("escrow", "get_log")
    return log == [*payments, "proof"], f"delivery_order={log}"


run_reproduction(run_scenario)
