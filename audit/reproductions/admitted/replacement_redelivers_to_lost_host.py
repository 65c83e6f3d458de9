# test: fail
# known issue: Lost data and wrong answers
# trigger: A dead letter of a replaced shard names a moved recipient
# effect: A running recipient's letter is refused, and a lost one's is reported as redelivered.
# avoid: Inspect the recipient, and send the message again.
"""A dead letter whose recipient was lost is refused and stays, and `--redeliver-all` then exits with 1.

A payment is queued at a suspended payee in shard 2, which is lost and replaced. The payee's home is shard 1, or in the
control shard 2.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce():
    module, cluster = build_module(), Cluster(6, shard_count=2)
    for name, shard in (("registry", 1), ("sender", 2), ("payee", 2 if IS_CONTROL else 1)):
        cluster.deploy_component(name, module, shard)
    cluster.query_json("move", "payee", "--shard", 2, "--max-pause", "5s")
    cluster.query_json("suspend", "payee")
    cluster.call_method("registry", "send_event", target=refer_to("payee"), event="payment")
    time.sleep(2)
    cluster.replace_shard(2, "sender", "registry")
    assert cluster.list_dead_letters("c2.0.0"), "missed trigger"
    result = cluster.run_command("dead-letters", "c2.0.0", "--redeliver-all")
    time.sleep(2)
    letters = {name: cluster.list_dead_letters(name) for name in ("c1.0.0", "c2.0.0")}
    return result.exit_code == 0, f"{result=} {letters=}"


run_reproduction(reproduce)
