# test: fail
# known issue: Lost data and wrong answers
# trigger: `replace-shards` replaces the former host of a moved component
# effect: An intact escrow gets `Unknown` from a `Decision` that then commits. A one-way failure leaves no dead
#   letter.
# avoid: Reconcile the open trades of moved components.
"""A rejected deferred result of a one-way message leaves a dead letter, also after a former host is replaced.

The router defers the result of a one-way message in shard 2, and moves to shard 1. Shard 2 is replaced. The router, which
is intact, then rejects the result. In the control shard 2 is not lost.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    module, cluster = build_module(), Cluster(6, shard_count=2)
    for name, shard in (("registry", 1), ("router", 1), ("sender", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.query_json("move", "router", "--shard", 2, "--max-pause", "5s")
    cluster.query_json("call", "router", "defer_answer", "--one-way")
    cluster.query_json("move", "router", "--shard", 1, "--max-pause", "5s")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.replace_shard(2, "sender", "registry")
    cluster.call_method("router", "reject_answer")
    time.sleep(5)
    letters = cluster.list_dead_letters("router", "c1.0.0", "c2.0.0")
    return not any(method == "defer_answer" for method, _ in letters), f"{letters=}"


run_reproduction(reproduce)
