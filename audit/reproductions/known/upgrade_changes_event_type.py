# test: fail
# known issue: Lost data and wrong answers
# trigger: An upgrade changes an event's type, but not its `version`
# effect: It reports no schema change, and consumers get both types.
# avoid: Raise `version`.
"""One `schema_version` of a stream must not get two types without a report. The control keeps the type."""

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    old_module, new_module = (build_module("trade_stream", name) for name in ("", "" if IS_CONTROL else "text-amount"))
    cluster = Cluster(1)
    cluster.deploy_component("desk", old_module)
    cluster.call_method("desk", "append_trade", amount="1")
    output = cluster.start_command("upgrade", "desk", new_module).communicate()[0]
    cluster.call_method("desk", "append_trade", amount="1")
    events = cluster.connect_client().read_stream("trades").events
    assert len(events) == 2, f"{events=}"
    versions, bodies = [event.schema_version for event in events], [event.body for event in events]
    has_bug = versions[0] == versions[1] and bodies[0] != bodies[1] and "No interface or schema changes" in output
    return has_bug, f"{versions=} {bodies=} {output=}"


run_reproduction(reproduce)
