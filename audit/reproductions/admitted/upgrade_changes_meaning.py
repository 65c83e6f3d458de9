# test: fail --error
# test: fail --swap
# test: fail --swap --aliases
# known issue: Lost data and wrong answers
# trigger: An upgrade renames a field of an error, or swaps tuple elements of one type, even under different
#   type aliases
# effect: [No change is reported](journal/bugs/undeclared-meanings.md), and the values are misread.
# avoid: Keep the names of errors' fields, and store structs instead of tuples.
"""After an accepted upgrade, values read as they were written.

--swap     Two elements of one type in a stored tuple are swapped. The control upgrades to the same source.
--aliases  The swapped elements have different type aliases.
--error    A field of an error in the default `Error` is renamed. The control declares the error's type.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def check_swap(cluster):
    features = "aliases" if "--aliases" in sys.argv else ""
    cluster.deploy_component("ledger", build_module("ledger", features))
    cluster.call_method("ledger", "store_order", price=250, quantity=4)
    new_features = features if IS_CONTROL else f"{features},swap".strip(",")
    cluster.query_json("upgrade", "ledger", build_module("ledger", new_features), "--restart")
    price = cluster.call_method("ledger", "get_price")
    return price != 250, f"{price=}, expected=250"


def check_error(cluster):
    features = "typed" if IS_CONTROL else ""
    for name in ("payer", "bank"):
        cluster.deploy_component(name, build_module("ledger", features))
    cluster.call_method("payer", "request_payment", bank=refer_to("bank"))
    upgrade = cluster.run_command("upgrade", "bank", build_module("ledger", f"{features},error".strip(",")))
    cluster.call_method("payer", "request_payment", bank=refer_to("bank"))
    assert wait_until(lambda: len(cluster.get_events("payer")) == 2, 5)
    before, after = cluster.get_events("payer")
    return before != after, f"the payer read the fee as {before}, and then {after}; {upgrade=}"


CHECKS = {"--swap": check_swap, "--error": check_error}
run_reproduction(lambda: CHECKS[next(flag for flag in sys.argv if flag in CHECKS)](Cluster(1)))
