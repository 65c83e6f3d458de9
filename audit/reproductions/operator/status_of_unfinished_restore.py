# test: pass
"""`cluster status` must not call a shard healthy while an interrupted restore keeps it from serving.

The control lets the restore finish.
"""

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until


def run_scenario():
    module, _ = build_agent()
    original = Cluster(node_count=1)
    original.query_json("deploy", "ledger", module)
    for _ in range(15):
        original.call_method("ledger", "store_blobs", count=2000, byte_count=3000)
    archive = original.root / "cluster.backup"
    original.query_json("backup", archive, "--rate", 500)
    original.stop_nodes()

    target = Cluster()
    restore = target.start_command("restore", archive)
    if not IS_CONTROL:
        target.interrupt_restore(restore)
    assert (restore.wait(120) == 0) == IS_CONTROL
    call = target.start_command("call", "ledger", "get_version", "--timeout", 60)
    is_serving = wait_until(lambda: call.poll() == 0, 30)
    status = target.run_command("cluster", "status")
    readiness = [target.send_http("/readyz", method="GET", node=node)[0] for node in target.nodes]
    metrics = [
        line for node in target.nodes for line in target.send_http("/metrics", method="GET", node=node)[1].splitlines()
    ]
    stalls = [line for line in metrics if line.startswith("vatwork_replica_stall_age_ms")]
    print(status.stdout)
    return is_serving == (status.returncode == 0), (
        f"is_serving={is_serving} after 30 s; status_exit_code={status.returncode} "
        f"summary={status.stdout.splitlines()[0]!r} readyz={readiness} stall_metrics={stalls}"
    )


run_reproduction(run_scenario)
