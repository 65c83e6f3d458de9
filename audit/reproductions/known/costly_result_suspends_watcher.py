# test: pass
# test: pass --rejection
# test: pass --decodable
"""A counterparty's answer must not suspend a watcher whose handler is `#[must_complete]`.

The counterparty returns 300 KB that take over 32 MiB when decoded. With `--rejection` it fails with causes of just
under 2 MiB, which the watcher passes on with `resolver.settle`. The control's answers are a tenth as large.
With `--decodable` the answer decodes within that limit, and its handler needs 16 MiB whatever the answer is.
"""

import json
import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

MAX_RESULT_BYTES = 2 << 20


def reproduce():
    module, cluster = build_module("statement_reader"), Cluster()
    for name in ("escrow", "peer"):
        cluster.deploy_component(name, module)
    divisor = 10 if IS_CONTROL else 1
    if "--rejection" in sys.argv:
        method, arguments = "request_quote", {"error_count": 2, "byte_count": (MAX_RESULT_BYTES // 2 - 32) // divisor}
    elif "--decodable" in sys.argv:
        method, arguments = "request_audit", {"line_count": 28_000 // divisor}
    else:
        method, arguments = "request_statement", {"line_count": 300_000 // divisor}
    arguments = json.dumps({"peer": refer_to("peer"), **arguments})
    cluster.run_command("call", "escrow", method, arguments, "--timeout", 3)

    def find_suspension(name):
        lines = cluster.run_command("inspect", name).stdout.splitlines()
        return next((line for line in lines if "suspended" in line), None)

    def get_events():
        result = cluster.run_command("call", "escrow", "get_events", "--timeout", 2)
        return result.exit_code == 0 and result.parse_json()

    outcome = wait_until(lambda: find_suspension("escrow") or get_events(), 60)
    suspension = find_suspension("escrow")
    assert not find_suspension("peer"), f"the answer itself exceeded a limit: {find_suspension('peer')}"
    if not suspension:
        assert outcome, "the handler did not run"
        assert "--decodable" not in sys.argv or outcome == ["audit"], f"the handler got no value: {outcome}"
        return False, f"the handler ran: {outcome}"
    cluster.run_command("resume", "escrow")
    is_suspended_again = bool(wait_until(lambda: find_suspension("escrow"), 3))
    return True, f"{suspension} {is_suspended_again=}"


run_reproduction(reproduce)
