# test: pass requires=release-0.1
# test: pass --swap
"""An upgrade from a module of the 0.1 SDK changes a type. It must be refused, or keep every value.

With `--swap`: two modules of the current SDK give two positional fields of one type opposite meanings. They declare
the same type, so the pair must read as it was written. The control upgrades to the unchanged source.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, start_old_cluster, wait_until

# The features of both modules, the reading method and its expected result.
CASES = [("key", "key,v2", "get_total", 70), ("", "outcome", "get_limits", [9]), ("", "nested", "get_cents", 500)]


def check_swap():
    first, second, cluster = build_module("undeclared"), build_module("undeclared", "swap"), Cluster(1)
    cluster.deploy_component("desk", first)
    written = cluster.call_method("desk", "get_pair")
    cluster.query_json("upgrade", "desk", second)
    pair = cluster.call_method("desk", "get_pair")
    return pair != written or pair[0] == pair[1], f"{pair=}, {written=}"


def check_old_modules():
    cluster, failures = start_old_cluster(), []
    for first_features, _, method, _ in CASES:
        for role in ("desk", "market"):
            module = build_module("undeclared", first_features, uses_previous_sdk=True)
            cluster.deploy_component(f"{role}_{method}", module)
    cluster.call_method("desk_get_limits", "request_quote", market=refer_to("market_get_limits"))
    cluster.convert_with_old_modules()
    for first_features, features, method, expected in CASES:
        # The rebuild of a renamed key variant needs its Rust name as an alias.
        desk, unchanged = f"desk_{method}", build_module("undeclared", first_features.replace("key", "key,alias"))
        second = unchanged if IS_CONTROL else build_module("undeclared", features)
        print(features, result := cluster.run_command("upgrade", desk, second))
        if result.exit_code != 0:
            cluster.rebuild_component(desk, unchanged, "--allow-removed-methods")
        if method == "get_limits":
            cluster.rebuild_component(f"market_{method}", unchanged)
            cluster.call_method(f"market_{method}", "publish_quote")
            wait_until(lambda: cluster.call_method(desk, method), 10)
        if (actual := cluster.call_method(desk, method)) != expected:
            failures.append(f"{features}: {method}={actual}, expected {expected}")
    return failures, "; ".join(failures) or "every value reads as it was written"


run_reproduction(check_swap if "--swap" in sys.argv else check_old_modules)
