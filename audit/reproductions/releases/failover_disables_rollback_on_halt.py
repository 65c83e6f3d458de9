# test: fail
# known issue: Lost data and wrong answers
# trigger: The control leader changes during a rollout's first stage
# effect: `--rollback-on-halt` does nothing, or a moved canary's traps are forgotten.
# avoid: Check the canaries after a failover.
"""The control leader dies during the first batch. The rollout halts on its canaries' traps, but is not rolled back.

The command says that it "has upgraded nothing", and the next release by the tag misses the canaries. One canary runs
long deliveries, so the batch lasts over a second. The control kills no node.
"""

import time

from harness import (
    IS_CONTROL,
    Cluster,
    build_release,
    deploy_accounts,
    get_releases,
    get_rollout,
    run_reproduction,
    start_release,
)

from audit.verdict import wait_until

ITERATION_COUNT = 50_000_000


def reproduce():
    cluster = Cluster(3, shard_count=2)
    cluster.query_json("cluster", "placement", "off")
    cluster.query_json("tag", "set", "account", build_release(1))
    names = deploy_accounts(cluster, ["quick"], "--shard", 1) + deploy_accounts(cluster, ["slow"], "--shard", 2)
    cluster.query_json("rollout", "start", build_release(3), "--tag", "account", "--dry-run")
    leader = cluster.get_shard_status(0)["leader"]
    follower = leader % 3 + 1

    def send_request(path, **arguments):
        return cluster.send_http(follower, f"/v1/components/{path}", arguments)[0]

    for _ in range(20):
        assert send_request("slow/send/compute_statement", iteration_count=ITERATION_COUNT) == 200
    command = cluster.start_command(
        "rollout", "start", build_release(3), "--tag", "account", "--canary", 2, "--rollback-on-halt"
    )
    assert wait_until(lambda: send_request("quick/call/withdraw", amount=1) == 422, 30, 0), "no call trapped"
    if not IS_CONTROL:
        cluster.stop_node(leader)
    output = command.communicate(timeout=90)[0]
    print(output)
    time.sleep(5)
    rollout, releases = get_rollout(cluster, 1), get_releases(cluster, names)
    next_result = start_release(cluster, 4, "--canary", 0)
    return 3 in releases.values(), (
        f"rollback={rollout['rollback']}, releases={releases}, after {output.splitlines()[-1]!r}; the next release has "
        f"exit_code={next_result.exit_code} with releases={get_releases(cluster, names)}"
    )


run_reproduction(reproduce)
