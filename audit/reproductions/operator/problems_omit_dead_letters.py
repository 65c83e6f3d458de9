# test: pass
"""`list --problems` must show whose dead letter raised the alert `VatworkDeadLetters`.

The message goes to a terminated component. In the control it goes to a live one that fails.
"""

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until


def run_scenario():
    module, _ = build_agent()
    cluster = Cluster(node_count=1)
    component = cluster.query_json("deploy", "contract", module)["component"]
    if IS_CONTROL:
        cluster.call_method("contract", "set_failing", is_failing=True)
    else:
        cluster.query_json("terminate", "contract")
    cluster.query_json("call", "contract", "record_entry", {"entry": "payment"}, "--one-way")
    assert wait_until(lambda: cluster.query_json("dead-letters", "contract"), 20)
    listed_components = [row["component"] for row in cluster.query_json("list", "--problems")]
    return (
        component in listed_components,
        f"component={component} has a dead letter; listed_components={listed_components}",
    )


run_reproduction(run_scenario)
