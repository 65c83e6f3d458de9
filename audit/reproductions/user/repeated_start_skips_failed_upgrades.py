# test: fail
# known issue: Lost data and wrong answers
# trigger: A release by tag follows a halt, a repetition or a rollback
# effect: Components stay on the bad module, unlisted, and every later release misses them.
# avoid: Select by `--label`, and check `vatwork list`.
"""Repeating `rollout start --tag` does not retry the upgrades that failed, and exits with 0.

One frozen account fails its `#[on_upgrade]`, which `--max-failures 1` accepts. It is unfrozen, and the command is
repeated. The next week's release misses it too. The control also selects by `--label`.
"""

from releases import IS_CONTROL, Cluster, count_releases, deploy_accounts, run_reproduction, start_release


def reproduce():
    cluster = Cluster(3, shard_count=2)
    names = deploy_accounts(cluster, 10)
    cluster.call_method(names[-1], "set_frozen", is_frozen=True)
    flags = ["--soak", "0s", "--max-failures", 1, *(["--label", "app=bank"] if IS_CONTROL else [])]
    assert start_release(cluster, 2, *flags).exit_code == 0
    assert count_releases(cluster, names) == {1: 1, 2: 9}
    cluster.call_method(names[-1], "set_frozen", is_frozen=False)
    repetition = start_release(cluster, 2, *flags)
    counts_after_repetition = count_releases(cluster, names)
    release = start_release(cluster, 4, *flags)
    counts = count_releases(cluster, names)
    has_bug = (repetition.exit_code == 0 and counts_after_repetition != {2: 10}) or (
        release.exit_code == 0 and counts != {4: 10}
    )
    return has_bug, (
        f"the repetition had exit_code={repetition.exit_code} and left accounts_by_release={counts_after_repetition}; "
        f"release 4 had exit_code={release.exit_code} and left accounts_by_release={counts}"
    )


run_reproduction(reproduce)
