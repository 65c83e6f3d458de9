# test: pass
"""`--shadow` must fail for a version that pays 100 times the amount, although the component moves meanwhile.

The run samples for 12 s. Queries arrive throughout, and payments from the 5th second on. In the 2nd second the account
moves to a shard whose leader has no replica of the first shard. In the control that leader has one.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction

SOAK_S, MOVE_TIME_S, PAYMENT_START_S = 12, 2, 5


def reproduce():
    old_module, wrong_module = build_module("account"), build_module("account", "wrong_payment")
    cluster = Cluster(5, shard_count=5)
    cluster.query_json("deploy", "account", old_module, "--shard", 1, "--label", "app=bank")
    rollout = ["rollout", "start", wrong_module, "--label", "app=bank", "--allow-irreversible"]
    # Compiles the module, so that the shadow run starts at once.
    assert cluster.run_command(*rollout, "--dry-run").exit_code == 0
    source_replicas = cluster.get_shard_status(1)["replicas"]
    destination = next(
        shard for shard in range(2, 6) if (cluster.get_shard_status(shard)["leader"] in source_replicas) == IS_CONTROL
    )
    account = cluster.connect_client().open_session().import_name("account")

    shadow_run = cluster.start_command(*rollout, "--shadow", "--soak", f"{SOAK_S}s")
    start_time, has_moved, payment_count = time.monotonic(), False, 0
    while shadow_run.poll() is None and (elapsed_s := time.monotonic() - start_time) < SOAK_S + 30:
        if elapsed_s > MOVE_TIME_S and not has_moved:
            has_moved = cluster.query_json("move", "account", "--shard", destination)
        account.call("get_paid_total")
        time.sleep(0.05)
        if elapsed_s > PAYMENT_START_S:
            account.call("pay", amount=1)
            payment_count += 1
            time.sleep(0.05)
    output = shadow_run.communicate(timeout=5)[0]
    print(output)
    rows = [" ".join(line.split()[:3]) for line in output.splitlines() if line.startswith("Account.")]
    assert rows and payment_count > 20, f"too few deliveries: {rows=} {payment_count=}"
    return shadow_run.returncode == 0, f"exit_code={shadow_run.returncode} after {payment_count=}, with {rows=}"


run_reproduction(reproduce)
