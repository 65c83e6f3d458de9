# test: fail
# known issue: Lost data and wrong answers
# trigger: An `#[init]` is running when a tag moves, the nodes' clocks differ, or two tags share a module
# effect: Spawns stay on the old module unlisted, or a rollback changes the other tag's components.
# avoid: Select by `--label`, and check `vatwork list`.
"""A spawn whose `#[init]` is running while a rollout moves its tag keeps the old module, and is not listed.

A hub spawns 8 accounts through the tag, and each `#[init]` takes about 0.15 s. With `--rollback`, they start while
`rollout rollback` moves the tag back, and keep the defective module. In the control the spawns end first.
"""

import collections
import sys
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    build_release,
    deploy_accounts,
    get_releases,
    run_and_print,
    run_reproduction,
    start_release,
)

from audit.builds import compile_module
from audit.verdict import wait_until

IS_ROLLBACK = "--rollback" in sys.argv
SPAWN_COUNT, ITERATION_COUNT = 8, 50_000_000


def reproduce():
    cluster = Cluster(3, shard_count=2)
    handle = cluster.query_json("tag", "set", "account", build_release(1))["handle"]
    hub_module = compile_module(BINARY, Path(__file__).with_name("spawner.rs"))
    cluster.deploy_component("hub", hub_module, 1, spawner={"$ref": "spawner"}, account_module=handle)
    deploy_accounts(cluster, ["first", "second"], "--shard", 2)
    flags = ("--canary", 0) if IS_ROLLBACK else ("--canary", 1, "--soak", "0s", "--manual-promotion")
    assert start_release(cluster, 2, *flags).exit_code == 0

    def list_spawns():
        return [row["component"] for row in cluster.query_json("list") if row["parent"]]

    cluster.call_method("hub", "spawn_accounts", count=SPAWN_COUNT, shard=2, iteration_count=ITERATION_COUNT)
    time.sleep(0.1)
    if IS_CONTROL:
        assert wait_until(lambda: len(list_spawns()) == SPAWN_COUNT, 60)
    result = run_and_print(cluster, "rollout", *(("rollback", 1) if IS_ROLLBACK else ("promote", 1)))
    assert wait_until(lambda: len(list_spawns()) == SPAWN_COUNT, 60)
    time.sleep(3)
    counts = collections.Counter(get_releases(cluster, list_spawns()).values())
    expected_release = 1 if IS_ROLLBACK else 2
    return result.exit_code == 0 and set(counts) != {expected_release}, (
        f"exit_code={result.exit_code}, and the spawns have counts_by_release={dict(counts)}, "
        f"expected release={expected_release}"
    )


run_reproduction(reproduce)
