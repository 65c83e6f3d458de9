# test: fail
# known issue: Lost data and wrong answers
# trigger: A contract sends one leg to an unresolved promise, and exits later
# effect: One leg commits, and the other becomes a dead letter. Once the proof is known, this is
#   [inherent](journal/bugs/leg-to-unresolved-promise.md).
# avoid: Exit only after both legs are answered.
"""One delivery sends a leg to a reference and a leg to a promise; a later one exits. Both or neither must arrive.

The control resolves the promise before the exit.
"""

import json
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce():
    module, cluster = build_module("party"), Cluster(shard_count=2)
    for name, shard in (("contract", 1), ("buyer", 2), ("seller", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.run_command(
        "call", "contract", "send_legs", json.dumps({name: refer_to(name) for name in ("buyer", "seller")})
    )
    steps = [("contract", "resolve_and_exit"), ("seller", "finish_lookup")]
    for step in reversed(steps) if IS_CONTROL else steps:
        time.sleep(1)
        cluster.run_command("call", *step, "--timeout", 5)
    time.sleep(3)
    buyer, seller = (cluster.call_method(name, "get_events") for name in ("buyer", "seller"))
    return buyer != seller, f"buyer={buyer} seller={seller}; {cluster.run_command('dead-letters', 'contract').stdout}"


run_reproduction(reproduce)
