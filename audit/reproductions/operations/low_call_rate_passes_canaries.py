# test: fail
# known issue: Lost data and wrong answers
# trigger: The canaries get only a few calls of a method in each soak, and those happen to succeed
# effect: The method [passes](journal/bugs/low-call-rate-passes-canaries.md), even if it fails four times as often as before.
# avoid: Lengthen `--soak`, or use `--manual-promotion`.
"""A rollout must not pass a version that fails 40% of its calls, against 10% before, on two calls.

Each account has a baseline of 100 calls. During the soak it gets two calls that succeed in both versions, as 36% of all
pairs do. In the control it gets all amounts again.
"""

from harness import IS_CONTROL, Cluster, HttpClient, build_release, run_reproduction

from audit.verdict import wait_until

NAMES, ALL_AMOUNTS = [f"account-{index}" for index in range(4)], range(100)


def reproduce():
    old_module, new_module = build_release(1), build_release(2)
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("tag", "set", "account", old_module)
    for name in NAMES:
        cluster.query_json("deploy", name, "tag:account")
    client = HttpClient(cluster)

    def send_payments(amounts):
        for amount in amounts:
            for name in NAMES:
                client.call_method(name, "pay", amount=amount)

    send_payments(ALL_AMOUNTS)
    rollout = cluster.start_command("rollout", "start", new_module, "--tag", "account", "--canary", 1, "--soak", "10s")
    assert wait_until(lambda: 2 in cluster.get_releases(NAMES).values(), 20)
    send_payments(ALL_AMOUNTS if IS_CONTROL else (5, 8))
    output = rollout.communicate(timeout=90)[0]
    print(output)
    rows = [" ".join(line.split()) for line in output.splitlines() if line.startswith("Account.pay")]
    return rollout.returncode == 0, f"exit_code={rollout.returncode} releases={cluster.get_releases(NAMES)} {rows=}"


run_reproduction(reproduce)
