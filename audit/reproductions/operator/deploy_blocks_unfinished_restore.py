# test: pass
"""An interrupted restore can be run again, even after a `deploy --dedicated`, which the cluster may refuse.

The control leaves out the deployment.
"""

from support import IS_CONTROL, Cluster, build_agent, run_reproduction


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
    target.interrupt_restore(restore)
    assert restore.wait(120) != 0
    if not IS_CONTROL:
        print(target.run_command("deploy", "hub", module, "--dedicated", "--timeout", 20))
    result = target.run_command("restore", archive)
    return result.returncode == 0, f"the second run has exit_code={result.returncode} stderr={result.stderr!r}"


run_reproduction(run_scenario)
