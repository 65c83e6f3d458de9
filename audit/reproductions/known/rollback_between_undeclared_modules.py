# test: pass requires=release-0.1
"""A rollback between two modules of the 0.1 SDK changes an awaited type. It must be refused, or keep the value.

The control does not roll back.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    first, second = (build_module("undeclared", features, uses_previous_sdk=True) for features in ("outcome", ""))
    cluster = Cluster(1)
    cluster.deploy_component("desk", first)
    cluster.deploy_component("market", second)
    cluster.query_json("upgrade", "desk", second, "--allow-removed-methods")
    cluster.call_method("desk", "request_quote", market=refer_to("market"))
    if not IS_CONTROL:
        print(cluster.run_command("rollback", "desk"))
    cluster.call_method("market", "publish_quote")
    wait_until(lambda: cluster.call_method("desk", "get_limits"), 10)
    limits = cluster.call_method("desk", "get_limits")
    return limits != [9], f"limits={limits}, expected=[9]"


run_reproduction(reproduce)
