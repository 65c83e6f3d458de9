# test: fail
# known issue: Lost data and wrong answers
# trigger: A release by tag follows a halt, a repetition or a rollback
# effect: Components stay on the bad module, unlisted, and every later release misses them.
# avoid: Select by `--label`, and check `vatwork list`.
"""After a repeated `rollout start`, the rollback leaves the first attempt's canaries on the bad module, unlisted.

The first attempt halts because its canary is idle. The command is repeated without a soak, completes, and is
rolled back. The next release by the tag misses that canary too. The control has no first attempt.
"""

from releases import (
    IS_CONTROL,
    Cluster,
    count_releases,
    deploy_accounts,
    run_and_print,
    run_reproduction,
    start_release,
)


def reproduce():
    cluster = Cluster(3, shard_count=2)
    names = deploy_accounts(cluster, 10)
    if not IS_CONTROL:
        assert "no canary had a delivery" in start_release(cluster, 2, "--soak", "1s").stderr
    assert start_release(cluster, 2, "--soak", "0s").exit_code == 0
    assert count_releases(cluster, names) == {2: 10}
    rollback = run_and_print(cluster, "rollout", "rollback", cluster.query_json("rollout", "list")[-1]["id"])
    counts_after_rollback = count_releases(cluster, names)
    release = start_release(cluster, 4, "--soak", "0s")
    counts = count_releases(cluster, names)
    return release.exit_code == 0 and counts != {4: 10}, (
        f"the rollback had exit_code={rollback.exit_code} and left accounts_by_release={counts_after_rollback}; "
        f"release 4 had exit_code={release.exit_code} and left accounts_by_release={counts}"
    )


run_reproduction(reproduce)
