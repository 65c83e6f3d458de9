# test: pass
"""An upgrade must not reject a promise whose resolver is durable.

The component passes the resolver to itself in a message. With --control it stores the resolver directly.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("self_sent_resolver"), Cluster(1, replica_count=1)
    cluster.deploy_component("desk", module)
    cluster.call_method("desk", "open_order", store=None if IS_CONTROL else refer_to("desk"))
    cluster.query_json("upgrade", "desk", module)
    result = cluster.run_command("call", "desk", "finish_order")
    assert result.exit_code == 0 or "an upgrade ended" in result.stderr, result
    return result.exit_code != 0, f"{result.stdout=}, {result.stderr=}"


run_reproduction(reproduce)
