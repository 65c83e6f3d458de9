# test: race
"""A timeout must follow a saved join that holds a result, also if the leader changes during the join's back-off.

The payer and the escrow share a shard, so the result is saved with the payment. The control kills no node.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("settler"), Cluster(3)
    for name in ("payer", "escrow"):
        cluster.deploy_component(name, module)
    leader = cluster.get_shard_status(1)["leader"]

    def get_events(name):
        return cluster.send_http(leader, f"/v1/components/{name}/call/get_events", {})[1]["result"]

    cluster.call_method("escrow", "start_trade", target=refer_to("payer"), retry_count=12)
    assert wait_until(lambda: get_events("payer"), 20, 0.02)
    assert not get_events("escrow"), "missed trigger: the back-off has ended"
    if not IS_CONTROL:
        cluster.stop_node(leader)
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == 2, 30)
    events = cluster.call_method("escrow", "get_events")
    return events != ["result", "timeout"], f"{events=}"


run_reproduction(reproduce)
