# test: fail
# known issue: Lost data and wrong answers
# trigger: A release by tag follows a halt, a repetition or a rollback
# effect: Components stay on the bad module, unlisted, and every later release misses them.
# avoid: Select by `--label`, and check `vatwork list`.
"""Undoing two releases, newest first, restores nothing in the second step, but moves the tag and exits with 0.

The next release by that tag then upgrades no account, and exits with 0 too. The control has only one release to undo.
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
    assert start_release(cluster, 2, "--soak", "0s").exit_code == 0
    if not IS_CONTROL:
        assert start_release(cluster, 3, "--soak", "0s").exit_code == 0
        assert run_and_print(cluster, "rollout", "rollback", 2).exit_code == 0
    assert count_releases(cluster, names) == {2: 10}
    rollback = run_and_print(cluster, "rollout", "rollback", 1)
    counts_after_rollback = count_releases(cluster, names)
    release = start_release(cluster, 4, "--soak", "0s")
    counts = count_releases(cluster, names)
    return release.exit_code == 0 and counts != {4: 10}, (
        f"`rollout rollback 1` had exit_code={rollback.exit_code} and left accounts_by_release={counts_after_rollback}; "
        f"release 4 had exit_code={release.exit_code} and left accounts_by_release={counts}"
    )


run_reproduction(reproduce)
