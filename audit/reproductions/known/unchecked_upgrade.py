# test: pass requires=release-0.1
# test: fail --swap
# known issue: Lost data and wrong answers
# trigger: Two tuple fields of one type are swapped
# effect: Accepted, and misread. This is inherent: both versions declare the same type.
# avoid: Use named fields.
"""An upgrade from a module of the 0.1 SDK changes a type. It must be refused, or keep every value.

With `--swap`: two modules of the current SDK exchange two positional fields of one type.
The control upgrades to the unchanged source.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

# The features of both modules, whether the second has the 0.1 SDK too, the reading method and its expected result.
CASES = [
    ("key", "key,v2", False, "get_total", 70),
    ("", "outcome", False, "get_limits", [9]),
    ("", "nested", True, "get_cents", 500),
]
SWAP_CASES = [("", "swap", False, "get_price", 250)]


def reproduce():
    is_swap = "--swap" in sys.argv
    cluster, failures = Cluster(1), []
    for first_features, feature, uses_previous_sdk, method, expected in SWAP_CASES if is_swap else CASES:
        first = build_module("undeclared", first_features, uses_previous_sdk=not is_swap)
        second = build_module(
            "undeclared", first_features if IS_CONTROL else feature, uses_previous_sdk=uses_previous_sdk
        )
        desk, market = f"desk_{method}", f"market_{method}"
        cluster.deploy_component(desk, first)
        cluster.deploy_component(market, first)
        if method == "get_limits":
            cluster.call_method(desk, "request_quote", market=refer_to(market))
        print(feature, cluster.run_command("upgrade", desk, second))
        if method == "get_limits":
            cluster.call_method(market, "publish_quote")
            wait_until(lambda: cluster.call_method(desk, method), 10)
        if (actual := cluster.call_method(desk, method)) != expected:
            failures.append(f"{feature}: {method}={actual}, expected {expected}")
    return failures, "; ".join(failures) or "every value reads as it was written"


run_reproduction(reproduce)
