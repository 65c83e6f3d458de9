# test: fail
# known issue: Lost data and wrong answers
# trigger: A keyed call or an `upgrade` of release 0.3 is repeated under a later one, or `rollback` is repeated after
#   127 refused upgrades
# effect: It acts again. The repeated `rollback` reinstalls the defective module.
# avoid: Check `vatwork history` before repeating a command.
"""After 127 refused upgrades, repeating `vatwork rollback` returns to the defective module, and exits with 0.

The refusals evict the record of the running incarnation from the history. The control has 100 of them.
"""

from pathlib import Path

from harness import BINARY, IS_CONTROL, Cluster, build_release, run_and_print, run_reproduction

from audit.builds import compile_module


def reproduce():
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("deploy", "first", build_release(1))
    cluster.query_json("upgrade", "first", build_release(3))
    cluster.query_json("rollback", "first")
    refused_module = compile_module(BINARY, Path(__file__).with_name("account.rs"), "report")
    for _ in range(100 if IS_CONTROL else 127):
        assert "is unchanged" in cluster.run_command("upgrade", "first", refused_module).stderr
    result = run_and_print(cluster, "rollback", "first")
    release = cluster.call_method("first", "get_release")
    return release != 1, f"the repeated rollback has exit_code={result.exit_code}, and leaves release={release}"


run_reproduction(reproduce)
