# test: fail
# known issue: Lost data and wrong answers
# trigger: A release adds an alias to an awaited type, or drops `&self` from a timer
# effect: It passes the check for reversibility, and its rollback is then refused.
# avoid: Test the rollback with pending handlers and timers.
"""For each change of `changes.rs` that a rollout accepts without `--allow-irreversible`, its rollback must work.

The release adds an alias to a field of an awaited result. The control adds one to a stored field. `--all` tries every change.
"""

import sys
from pathlib import Path

from harness import BINARY, IS_CONTROL, Cluster, run_and_print, run_reproduction

from audit.builds import compile_module

CHANGES = (
    "outcome_alias outcome_default outcome_drop stored_skip stored_alias stored_default argument_alias argument_default"
)


def reproduce():
    source = Path(__file__).with_name("changes.rs")
    changes = ["stored_alias"] if IS_CONTROL else CHANGES.split() if "--all" in sys.argv else ["outcome_alias"]
    cluster, violations = Cluster(1, replica_count=1), []
    for change in changes:
        cluster.query_json("deploy", change, compile_module(BINARY, source), "--label", f"app={change}")
        module = compile_module(BINARY, source, change)
        flags = ("--label", f"app={change}", "--stages", "100%", "--allow-removed-methods")
        print(change, cluster.run_command("upgrade", change, module, "--dry-run", "--allow-removed-methods").stdout)
        if run_and_print(cluster, "rollout", "start", module, *flags).exit_code:
            continue
        cluster.call_method(change, "write_records")
        rollout = cluster.query_json("rollout", "list")[-1]["id"]
        if run_and_print(cluster, "rollout", "rollback", rollout, "--allow-removed-methods").exit_code:
            violations.append(change)
    return violations, f"changes whose rollback was refused: {violations}"


run_reproduction(reproduce)
