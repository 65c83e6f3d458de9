# test: pass
# test: pass --nested
# test: pass --memory
"""Invalid arguments below the size limit must be rejected with `InvalidArguments`, and must not stop the callee.

The trigger is 100,000 tagged enums that are written as arrays, whose decoding exhausts the fuel. With `--nested` it is
one unknown field among 5,000 orders at a depth of 25. With `--memory` the decoding stays just below the memory limit,
and the text of the error passes it. The control has a hundredth of the elements.
"""

import functools
import sys

from support import IS_CONTROL, Cluster, build_module, run_reproduction

DIVISOR = 100 if IS_CONTROL else 1


def create_calls():
    if "--memory" in sys.argv:
        for count in range(168_000, 200_000, 4000):
            yield "submit_sets", {"sets": [[1]] * (count // DIVISOR), "x" * 550_000: 1}
    elif "--nested" in sys.argv:
        order = {"type": "Buy", "quantity": 1}
        legs = [order] * (5000 // DIVISOR) + [{**order, "extra": 1}]
        basket = functools.reduce(lambda inner, _: [{"type": "Basket", "legs": inner}], range(25), legs)
        yield "submit_orders", {"orders": basket}
    else:
        yield "submit_orders", {"orders": [["Buy", 1]] * (100_000 // DIVISOR)}


def reproduce():
    module, cluster = build_module("nested_orders"), Cluster()
    cluster.deploy_component("escrow", module)
    token = cluster.run_command("token", "create", "client", "--root", "escrow").stdout.strip()
    for method, arguments in create_calls():
        _, response = cluster.send_http(1, f"/v1/components/escrow/call/{method}", arguments, token=token)
        status = cluster.query_json("list")[0]["status"]
        if "suspended" in status:
            cluster.query_json("resume", "escrow")
            result = cluster.run_command("call", "escrow", "submit_sets", '{"sets": []}', "--timeout", 5)
            return True, f"{status=}; after resume, another client gets {result.stdout or result.stderr}"
        assert "invalid_arguments" in str(response), f"response={str(response)[:200]}"
    return False, "the arguments were rejected"


run_reproduction(reproduce)
