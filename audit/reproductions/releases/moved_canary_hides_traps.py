# test: fail
# known issue: Lost data and wrong answers
# trigger: The control leader changes during a rollout's first stage
# effect: `--rollback-on-halt` does nothing, or a moved canary's traps are forgotten.
# avoid: Check the canaries after a failover.
"""A rollout forgets the traps of a canary that has moved and terminated, once its exit record is collected.

Two canaries trap once each under `--max-traps 1`, with a failover of the control group in between. `exit_retention_s`
is 1, in place of an hour or 10,000 exits. In the control the canary does not move.
"""

import json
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


def reproduce():
    cluster = Cluster(3, ["--exit-retention-s", "1"], shard_count=2)
    cluster.query_json("cluster", "placement", "off")
    cluster.query_json("tag", "set", "account", build_release(1))
    names = deploy_accounts(cluster, ["first", "second", "third"], "--shard", 1)
    assert (
        start_release(cluster, 3, "--canary", 2, "--soak", "0s", "--manual-promotion", "--max-traps", 1).exit_code == 0
    )
    ended_canary, live_canary = (name for name, release in get_releases(cluster, names).items() if release == 3)

    def cause_trap(name):
        assert "trapped" in cluster.run_command("call", name, "withdraw", json.dumps({"amount": 1})).stderr

    if not IS_CONTROL:
        cluster.query_json("move", ended_canary, "--shard", 2)
    cause_trap(ended_canary)
    cluster.query_json("terminate", ended_canary)
    assert wait_until(lambda: "collected" in cluster.run_command("inspect", ended_canary).stdout, 30)
    assert get_rollout(cluster, 1)["observation"]["trap_count"] == 1
    leader = cluster.get_shard_status(0)["leader"]
    cluster.stop_node(leader)
    time.sleep(2)
    cluster.start_node(leader)
    assert cluster.wait_until_healthy(60)
    cause_trap(live_canary)
    time.sleep(5)
    rollout = get_rollout(cluster, 1)
    return rollout["state"] == "awaiting_promotion", (
        f"after 2 traps: state={rollout['state']}, trap_count={rollout['observation']['trap_count']}"
    )


run_reproduction(reproduce)
