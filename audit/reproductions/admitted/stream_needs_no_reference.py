# test: fail
# known issue: Security
# trigger: A component appends to a stream that it does not own
# effect: It [forges events](journal/bugs/stream-needs-no-reference.md#left-open).
# avoid: Check each event's `module` or `component`.
"""A component that was given no reference must not affect another application's stream.

It appends to `trades`, and a consumer reads the event. The control omits the append.
"""

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    module, cluster = build_module("escrow"), Cluster(1)
    exchange = cluster.deploy_component("exchange", module)["component"]
    cluster.deploy_component("tenant", build_module("escrow", "unmarked"))
    cluster.call_method("exchange", "append_trade", text="trade")
    if not IS_CONTROL:
        cluster.call_method("tenant", "append_trade", text="forged trade")
    events = [(event.component, event.body) for event in cluster.connect_client().read_stream("trades", None).events]
    return events != [(exchange, "trade")], f"{exchange=} {events=}"


run_reproduction(reproduce)
