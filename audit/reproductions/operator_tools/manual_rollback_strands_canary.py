# test: fail
# known issue: Lost data and wrong answers
# trigger: `cluster recover` or `vatwork rollback` undoes a canary's upgrade during its rollout
# effect: The rollout reports it as upgraded, and later releases by tag miss it.
# avoid: Check `vatwork list` after the rollout.
"""A canary that `vatwork rollback` has restored still counts as upgraded, and later releases miss it.

The control leaves the canary alone.
"""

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


def reproduce():
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("tag", "set", "account", build_release(1))
    names = deploy_accounts(cluster, [f"account-{index}" for index in range(3)])
    assert start_release(cluster, 2, "--canary", 1, "--soak", "0s", "--manual-promotion").exit_code == 0
    canary = next(name for name, release in get_releases(cluster, names).items() if release == 2)
    if not IS_CONTROL:
        cluster.query_json("rollback", canary)
    result = run_and_print(cluster, "rollout", "promote", 1)
    progress, releases = get_rollout(cluster, 1)["progress"], get_releases(cluster, names)
    next_result = start_release(cluster, 4, "--stages", "100%")
    is_unlisted = progress["skipped_count"] + progress["failed_count"] == 0
    return result.exit_code == 0 and is_unlisted and {*releases.values()} != {2}, (
        f"`promote` has exit_code={result.exit_code} and upgraded_count={progress['upgraded_count']}, with "
        f"releases={releases}; the next release has exit_code={next_result.exit_code} and leaves "
        f"releases={get_releases(cluster, names)}"
    )


run_reproduction(reproduce)
