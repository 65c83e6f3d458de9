# test: fail
# known issue: Lost data and wrong answers
# trigger: Components are spawned while a tag moves, or two tags share a module
# effect: Spawns stay on the old module unlisted, or a rollback changes the other tag's components.
# avoid: Select by `--label`, and check `vatwork list`.
"""A shard is unavailable while a rollout moves its tag. The rollout completes without that shard's recent spawns.

Two accounts are spawned through the tag during the soak. They keep release 1, unlisted, and the next release by the tag
misses them too. With `--targets`, the rollout's own targets are in that shard as well. The control stops no node.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    Cluster,
    build_release,
    deploy_accounts,
    find_stoppable_shard,
    get_releases,
    get_rollout,
    run_reproduction,
    start_release,
)

from audit.verdict import wait_until

HAS_TARGETS_IN_SHARD = "--targets" in sys.argv


def reproduce():
    cluster = Cluster(3, shard_count=3, replica_count=1)
    cluster.query_json("cluster", "placement", "off")
    stopped_shard, stopped_node, healthy_shard = find_stoppable_shard(cluster)
    cluster.query_json("tag", "set", "account", build_release(1))
    names = deploy_accounts(cluster, ["first", "second"], "--shard", healthy_shard)
    if HAS_TARGETS_IN_SHARD:
        names += deploy_accounts(cluster, ["third", "fourth"], "--shard", stopped_shard)
    assert start_release(cluster, 2, "--canary", 1, "--soak", "0s", "--manual-promotion").exit_code == 0
    names += deploy_accounts(cluster, ["spawned-1", "spawned-2"], "--shard", stopped_shard)
    if not IS_CONTROL:
        cluster.stop_node(stopped_node)
    promotion = cluster.start_command("rollout", "promote", 1)
    assert wait_until(lambda: get_rollout(cluster, 1)["tag_move"], 60), "the tag did not move"
    if not IS_CONTROL:
        time.sleep(7)
        cluster.start_node(stopped_node)
        assert cluster.wait_until_healthy(60)
    print(promotion.communicate(timeout=90)[0])
    time.sleep(3)
    releases = get_releases(cluster, names)
    next_result = start_release(cluster, 4, "--canary", 0)
    next_releases = get_releases(cluster, names)
    return promotion.returncode == 0 and set(releases.values()) != {2}, (
        f"exit_code={promotion.returncode} with releases={releases}; the next release has "
        f"exit_code={next_result.exit_code} with releases={next_releases}"
    )


run_reproduction(reproduce)
