# test: pass --unmarked
# test: fail
# known issue: Hangs and crashes
# trigger: A callee's error exceeds the limits of a `#[must_complete]` handler when `get_error` decodes it
# effect: The watcher is [suspended](journal/bugs/costly-error-suspends.md) for all callers.
# avoid: Do not decode an untrusted callee's error in such a handler, or run `resume --skip`.
"""A counterparty's error must not suspend a watcher whose handler is `#[must_complete]`.

The counterparty fails with 300 KB that take over 32 MiB when `get_error` decodes them. The control's error is a tenth
as large. With `--unmarked` only another method must complete, so the handler may leave a dead letter instead.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

IS_UNMARKED = "--unmarked" in sys.argv


def reproduce():
    module, cluster = build_module("costly_error", "unmarked" if IS_UNMARKED else ""), Cluster(1)
    for name in ("escrow", "peer"):
        cluster.deploy_component(name, module)
    line_count = 30_000 if IS_CONTROL else 300_000
    cluster.call_method("escrow", "request_statement", peer=refer_to("peer"), line_count=line_count)

    def find_suspension(name):
        lines = cluster.run_command("inspect", name).stdout.splitlines()
        return next((line for line in lines if "suspended" in line), None)

    def get_events():
        result = cluster.run_command("call", "escrow", "get_events", "--timeout", 2)
        return result.exit_code == 0 and result.parse_json()

    def has_dead_letter():
        return IS_UNMARKED and "record_refusal" in cluster.run_command("dead-letters", "escrow").stdout

    outcome = wait_until(lambda: find_suspension("escrow") or get_events() or has_dead_letter(), 30)
    assert outcome, f"the handler neither ran nor left a permitted dead letter: {find_suspension('peer')=}"
    assert not IS_CONTROL or get_events(), "the handler did not run"
    return find_suspension("escrow"), f"{outcome=}"


run_reproduction(reproduce)
