# test: pass
"""A backup never holds an effect without its cause, even if a client carried the cause between sessions.

One node pauses as the backup starts, so the command waits for a failover. Meanwhile a client deploys `source` in a
dedicated shard and `named` in an ordinary one, calls both by name, and only then records that in `ledger`.
The control starts the backup after these calls.
"""

import signal

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until


def run_attempt(module):
    cluster = Cluster(node_count=9, shard_count=2)
    cluster.query_json("deploy", "ledger", module, "--shard", 1)
    # Compiles the module on the nodes that the next dedicated shard can use.
    for index in range(3):
        cluster.query_json("deploy", f"other-{index}", module, "--dedicated")
    cluster.query_json("deploy", "other", module, "--shard", 2)
    cluster.wait_until_healthy()
    leaders = [shard["leader"] for shard in cluster.get_status()["shards"]]
    paused_nodes = [next(leader for leader in reversed(leaders) if leader not in leaders[:2])]
    archive = cluster.root / "cluster.backup"
    if not IS_CONTROL:
        cluster.signal_nodes(paused_nodes, signal.SIGSTOP)
        backup = cluster.start_command("backup", archive)
        assert wait_until(lambda: list(cluster.root.glob("vatwork-partial-*")), 20, 0.005)
    for name, flags in (("named", ["--shard", 1]), ("source", ["--dedicated"])):
        cluster.query_json("deploy", name, module, *flags)
        cluster.call_method(name, "record_entry", entry="withdrawal")
        cluster.call_method("ledger", "record_entry", entry=name)
    if IS_CONTROL:
        backup = cluster.start_command("backup", archive)
    cluster.signal_nodes(paused_nodes, signal.SIGCONT)
    print(*backup.communicate(timeout=120))
    assert backup.returncode == 0
    cluster.stop_nodes()
    target = Cluster(node_count=1)
    target.query_json("restore", archive)
    deposits = target.call_method("ledger", "get_log")
    results = {name: target.run_command("call", name, "get_log") for name in deposits}
    component_count = len(target.query_json("list"))
    target.stop_nodes()
    errors = {name: result.stderr for name, result in results.items() if "withdrawal" not in result.stdout}
    return (
        not errors,
        f"the restored ledger has deposits={deposits}; missing_withdrawals={errors} component_count={component_count} of 7",
    )


def run_scenario():
    module, _ = build_agent()
    for _ in range(1 if IS_CONTROL else 3):
        promise_held, description = run_attempt(module)
        if not promise_held:
            break
    return promise_held, description


run_reproduction(run_scenario)
