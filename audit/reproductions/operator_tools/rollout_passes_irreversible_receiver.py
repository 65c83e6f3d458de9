# test: fail
# known issue: Lost data and wrong answers
# trigger: A release adds an alias to an awaited type, or drops `&self` from a timer
# effect: It passes the check for reversibility, and its rollback is then refused.
# avoid: Test the rollback with pending handlers and timers.
"""A release that removes an unused `&self` from a timer passes without a warning, and cannot be rolled back.

The account has a second object of the root's kind. The control's release keeps `&self`.
"""

from pathlib import Path

from harness import BINARY, IS_CONTROL, Cluster, run_and_print, run_reproduction

from audit.builds import compile_module


def reproduce():
    source = Path(__file__).with_name("reversal.rs")
    modules = [compile_module(BINARY, source, features) for features in ("", "v2" if IS_CONTROL else "no_receiver")]
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("deploy", "account", modules[0], "--label", "app=bank")
    cluster.call_method("account", "open_subaccount")
    warnings = cluster.query_json("upgrade", "account", modules[1], "--dry-run")["warnings"]
    release = run_and_print(cluster, "rollout", "start", modules[1], "--label", "app=bank", "--stages", "100%")
    if release.exit_code:
        return False, "the release was refused"
    cluster.call_method("account", "set_deadline")
    rollback = run_and_print(cluster, "rollout", "rollback", 1, "--allow-removed-methods")
    return rollback.exit_code, (
        f"warnings={warnings}; the rollback has exit_code={rollback.exit_code}; "
        f"release={cluster.call_method('account', 'get_release')}"
    )


run_reproduction(reproduce)
