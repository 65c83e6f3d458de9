# test: pass
"""A second `--shadow` of a component ends the first one's sampling, which must not then pass a version that traps.

A `withdraw` of 0 is the same in both versions, and any other amount traps in the new one. The latter begin 5 s into a
soak of 15 s. The control has no second run.
"""

import time

from harness import IS_CONTROL, Cluster, build_release, deploy_accounts, run_reproduction


def reproduce():
    cluster = Cluster(3)
    cluster.query_json("tag", "set", "account", build_release(1))
    deploy_accounts(cluster, ["first"])
    trapping_module, other_module = build_release(3), build_release(2)

    def start_shadow(module):
        return cluster.start_command("rollout", "start", module, "--tag", "account", "--shadow", "--soak", "15s")

    def send_calls(amount, should_continue):
        """Returns the number of successful calls."""
        statuses = []
        while should_continue():
            statuses.append(cluster.send_http(1, "/v1/components/first/call/withdraw", {"amount": amount})[0])
            time.sleep(0.02)
        return statuses.count(200)

    command, end_s = start_shadow(trapping_module), time.monotonic() + 3
    send_calls(0, lambda: time.monotonic() < end_s)
    if not IS_CONTROL:
        start_shadow(other_module)
    time.sleep(2)
    call_count = send_calls(1, lambda: command.poll() is None)
    output = command.communicate()[0]
    print(output)
    assert call_count > 100 and ("Account.withdraw" in output or "not sampled throughout" in output), call_count
    return command.returncode == 0, f"exit_code={command.returncode} after call_count={call_count} that would trap"


run_reproduction(reproduce)
