# test: pass
# test: pass --promise
# test: pass --handler
"""A one-way message that fails must leave a dead letter, also if its method passes the result on.

A payer sends a one-way payment to a router, whose method makes a tail call to a ledger that refuses it. `--promise`
returns the call's promise instead, and `--handler` defers the result. The control sends to the ledger directly.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

COMPONENTS = {"payer": 1, "router": 1, "ledger": 2}
ROUTE = next((route for route in ("promise", "handler") if f"--{route}" in sys.argv), "tail_call")


def reproduce():
    module, cluster = build_module("payment_router"), Cluster(shard_count=2)
    for name, shard in COMPONENTS.items():
        cluster.deploy_component(name, module, shard)
    route = "direct" if IS_CONTROL else ROUTE
    cluster.call_method("payer", "send_payment", router=refer_to("router"), ledger=refer_to("ledger"), route=route)
    call = cluster.run_command("call", "router", f"route_by_{ROUTE}", '{"ledger": {"$ref": "root:ledger"}}')
    assert "frozen" in call.stdout + call.stderr, f"the same payment did not fail as a call: {call}"

    def list_letters():
        outputs = [cluster.run_command("dead-letters", name).stdout for name in [*COMPONENTS, "c1.0.0", "c2.0.0"]]
        return [output for output in outputs if "frozen" in output]

    letters = wait_until(list_letters, 30)
    return not letters, f"{route=} {letters=}"


run_reproduction(reproduce)
