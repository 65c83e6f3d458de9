# test: fail
# known issue: Lost data and wrong answers
# trigger: `--redeliver-all` includes a letter that holds a proof
# effect: It runs after later letters, and after its sender's termination proof.
# avoid: Redeliver the letters one at a time.
"""`dead-letters --redeliver-all` runs a letter whose arguments hold a proof after later letters.

A contract sends five messages and exits while the escrow has a defect. They, and then the contract's proof, become dead
letters. The fourth message holds a third party's proof. In the control it holds none. The escrow is suspended during the
command. With `--running` it is not, and monitors a live component of another shard; that shows the bug only in some runs.
"""

import sys

from harness import IS_CONTROL, Cluster, build_escrow, refer_to, run_and_print, run_reproduction

from audit.verdict import wait_until


def reproduce():
    module = build_escrow()
    cluster = Cluster(3, shard_count=2)
    for name, shard in (("escrow", 1), ("contract", 2), ("counterparty", 2), ("registry", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("escrow", "monitor_peer", peer=refer_to("contract"))
    is_suspended = "--running" not in sys.argv
    if not is_suspended:
        cluster.call_method("escrow", "monitor_peer", peer=refer_to("registry"))
    cluster.call_method("escrow", "set_failing", is_failing=True)
    references = {"peer": refer_to("counterparty"), "target": refer_to("escrow")}
    cluster.call_method("contract", "settle_after_exit", includes_proof=not IS_CONTROL, **references)
    cluster.query_json("terminate", "counterparty")
    assert wait_until(lambda: len(cluster.query_json("dead-letters", "escrow")) == 6, 20)
    entry_points = [letter["entry_point"] for letter in cluster.query_json("dead-letters", "escrow")]
    assert entry_points[:5] == ["record_entry"] * 5, entry_points
    cluster.call_method("escrow", "set_failing", is_failing=False)
    if is_suspended:
        cluster.query_json("suspend", "escrow")
    assert run_and_print(cluster, "dead-letters", "escrow", "--redeliver-all").exit_code == 0
    if is_suspended:
        cluster.query_json("resume", "escrow")
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_log")) == 6, 20)
    log = cluster.call_method("escrow", "get_log")
    return log != [*(f"message {index}" for index in range(5)), "proof of sender"], f"delivery_order={log}"


run_reproduction(reproduce)
