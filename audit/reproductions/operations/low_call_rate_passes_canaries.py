# test: fail
# known issue: Lost data and wrong answers
# trigger: The canaries get only a few calls of a method in each soak
# effect: A version that fails four times as often can pass by chance.
# avoid: Lengthen `--soak`, or use `--manual-promotion`.
"""A rollout with default options can pass a version that fails 40% of its calls, against 10% before.

30 accounts get 2 calls a second in all, or `--rate N`. Each has a baseline of 100 calls. The control sends 200 a second.
"""

import random
import sys
import time

from harness import IS_CONTROL, Cluster, HttpClient, build_release, run_reproduction

ACCOUNT_COUNT = 30
CALL_RATE = 200 if IS_CONTROL else float(sys.argv[sys.argv.index("--rate") + 1]) if "--rate" in sys.argv else 2


def reproduce():
    old_module, new_module = build_release(1), build_release(2)
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("tag", "set", "account", old_module)
    names = [f"account-{index}" for index in range(ACCOUNT_COUNT)]
    for name in names:
        cluster.query_json("deploy", name, "tag:account")
    client = HttpClient(cluster)
    for amount in range(100):
        for name in names:
            client.call_method(name, "pay", amount=amount)

    rollout = cluster.start_command("rollout", "start", new_module, "--tag", "account")
    start_time, call_count = time.monotonic(), 0
    while rollout.poll() is None and time.monotonic() < start_time + 300:
        client.call_method(names[call_count % ACCOUNT_COUNT], "pay", amount=random.randrange(10))
        call_count += 1
        time.sleep(max(0, start_time + call_count / CALL_RATE - time.monotonic()))
    duration_s, output = time.monotonic() - start_time, rollout.communicate(timeout=5)[0]
    print(output)
    rows = [" ".join(line.split()) for line in output.splitlines() if line.startswith("Account.pay")]
    upgraded_count = list(cluster.get_releases(names).values()).count(2)
    return rollout.returncode == 0, (
        f"at {call_count / duration_s:.0f} calls/s the rollout has exit_code={rollout.returncode} after {duration_s:.0f} s, "
        f"with {upgraded_count} of {ACCOUNT_COUNT} accounts upgraded: {rows[-1:]}"
    )


run_reproduction(reproduce)
