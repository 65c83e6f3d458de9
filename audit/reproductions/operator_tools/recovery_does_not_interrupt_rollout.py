# test: pass
"""`cluster recover` of a data shard undoes a rollout's upgrades. The rollout must wait for `resume`, and repeat them.

Five nodes. One replica of shard 1 lags while the canaries there are upgraded. Its two other nodes are then lost, and the
control group keeps its majority. In the control, the replica does not lag.
"""

import time

from harness import (
    IS_CONTROL,
    Cluster,
    build_release,
    deploy_accounts,
    get_releases,
    get_rollout,
    run_and_print,
    run_reproduction,
    start_release,
)

from audit.faults import list_directions
from audit.verdict import wait_until


def reproduce():
    build_release(2)
    cluster = Cluster(5, shard_count=1, has_proxy=True)
    cluster.query_json("cluster", "placement", "off")
    cluster.query_json("tag", "set", "account", build_release(1))
    names = deploy_accounts(cluster, [f"account-{index}" for index in range(4)], "--shard", 1)
    cluster.query_json("upload", build_release(2))
    assert wait_until(lambda: len(cluster.get_shard_status(0)["replicas"]) == 5, 60) and cluster.wait_until_healthy(60)
    control_leader, entry = cluster.get_shard_status(0)["leader"], cluster.get_shard_status(1)
    survivor = min({*entry["replicas"]} - {entry["leader"], control_leader})
    lost_nodes = [node for node in entry["replicas"] if node != survivor]
    if not IS_CONTROL:
        cluster.block_directions(list_directions([survivor], lost_nodes))
        time.sleep(0.3)
    flags = ("--canary", 2, "--soak", "0s", "--manual-promotion")
    assert start_release(cluster, 2, *flags).exit_code == 0
    for node in lost_nodes:
        cluster.stop_node(node)
    cluster.block_directions([])
    cluster.inner.nodes = [node for node in cluster.nodes if node not in lost_nodes]
    print(cluster.recover_cluster(lost_nodes))
    assert cluster.wait_until_healthy(90)
    state = get_rollout(cluster, 1)["state"]
    run_and_print(cluster, "rollout", "resume", 1)
    result = run_and_print(cluster, "rollout", "promote", 1)
    releases = get_releases(cluster, names)
    progress = get_rollout(cluster, 1)["progress"]
    next_result = start_release(cluster, 4, "--stages", "100%")
    return state != "interrupted" or result.exit_code != 0 or {*releases.values()} != {2}, (
        f"state={state} after the recovery; `promote` has exit_code={result.exit_code} and "
        f"upgraded_count={progress['upgraded_count']}, but releases={releases}; the next release has "
        f"exit_code={next_result.exit_code} and leaves releases={get_releases(cluster, names)}"
    )


run_reproduction(reproduce)
