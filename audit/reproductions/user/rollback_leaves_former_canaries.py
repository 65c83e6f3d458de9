# test: fail
# known issue: Lost data and wrong answers
# trigger: A release by tag follows a halt, a repetition or a rollback
# effect: Components stay on the bad module, unlisted, and every later release misses them.
# avoid: Select by `--label`, and check `vatwork list`.
"""A rollback leaves the canaries of a later, undone release on the defective module, and no release reaches them again.

Release 2 completes. Release 3 halts and is undone by `--rollback-on-halt`. A defect of release 2 appears, so
`rollout rollback 1` runs. Release 4 follows, by the tag. The control omits release 3.
"""

from releases import (
    IS_CONTROL,
    Cluster,
    count_releases,
    deploy_accounts,
    halt_trapping_release,
    run_and_print,
    run_reproduction,
    start_release,
)


def reproduce():
    cluster = Cluster(3, shard_count=2)
    names = deploy_accounts(cluster, 10)
    assert start_release(cluster, 2, "--soak", "0s").exit_code == 0
    if not IS_CONTROL:
        halt_trapping_release(cluster, names, "--rollback-on-halt")
    assert count_releases(cluster, names) == {2: 10}
    rollback = run_and_print(cluster, "rollout", "rollback", 1, "--allow-removed-methods")
    counts_after_rollback = count_releases(cluster, names)
    release = start_release(cluster, 4, "--soak", "0s")
    counts = count_releases(cluster, names)
    return release.exit_code == 0 and counts != {4: 10}, (
        f"the rollback had exit_code={rollback.exit_code} and left accounts_by_release={counts_after_rollback}; "
        f"release 4 had exit_code={release.exit_code} and left accounts_by_release={counts}"
    )


run_reproduction(reproduce)
