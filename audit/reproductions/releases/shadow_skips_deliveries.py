# test: pass
"""`--shadow` must not pass a version whose deliveries it has left out.

The new version's `compute_statement` traps, and the old one's takes several slices of fuel. With `--timer` it takes one
slice, but the account has set a timer since the dry run, whose handler the new version lacks. The control has neither.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, build_release, deploy_accounts, run_reproduction

SETS_TIMER = "--timer" in sys.argv and not IS_CONTROL
ITERATION_COUNT = 10 if IS_CONTROL or SETS_TIMER else 1_000_000


def reproduce():
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("tag", "set", "account", build_release(1))
    deploy_accounts(cluster, ["first"])
    cluster.query_json("upgrade", "first", build_release(3), "--dry-run")
    command = cluster.start_command(
        "rollout", "start", build_release(3), "--tag", "account", "--shadow", "--soak", "10s"
    )

    def send_calls(method, arguments, should_continue):
        """Returns the number of successful calls."""
        statuses = []
        while should_continue():
            statuses.append(cluster.send_http(1, f"/v1/components/first/call/{method}", arguments)[0])
            time.sleep(0.02)
        return statuses.count(200)

    end_s = time.monotonic() + 4
    send_calls("withdraw", {"amount": 0}, lambda: time.monotonic() < end_s)
    if SETS_TIMER:
        cluster.call_method("first", "set_deadline")
    call_count = send_calls("compute_statement", {"iteration_count": ITERATION_COUNT}, lambda: command.poll() is None)
    output = command.communicate()[0]
    print(output)
    assert call_count > 20 and "Account.withdraw" in output, call_count
    return command.returncode == 0, f"exit_code={command.returncode} after {call_count=} that would trap"


run_reproduction(reproduce)
