# test: pass
"""With `#[must_complete]`, a trapped handler must hold the queue, so that no later timer passes it.

The trigger is a join whose outcomes exceed 32 MiB. The control's are 30 MB, which trap in the guest instead.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module("skipped_events"), Cluster()
    cluster.deploy_component("escrow", module)
    cluster.deploy_component("peer", module)
    count = 600 if IS_CONTROL else 700
    cluster.call_method("escrow", "begin", peer=refer_to("peer"), count=count, byte_count=50_000, timeout_ms=5000)

    def is_suspended():
        return "suspended" in cluster.run_command("inspect", "escrow").stdout

    def get_letters():
        return cluster.run_command("dead-letters", "escrow").stdout

    wait_until(lambda: is_suspended() or "trapped" in get_letters().lower(), 120)
    if is_suspended():
        return False, "the trap suspended the escrow"
    letters = get_letters()
    events = cluster.call_method("escrow", "get_events")
    assert "trapped" in letters.lower() or events == ["settled"], f"the join did not finish: {events=}"
    return events != ["settled"], f"the escrow was not suspended: {events=}, dead letters: {letters}"


run_reproduction(reproduce)
