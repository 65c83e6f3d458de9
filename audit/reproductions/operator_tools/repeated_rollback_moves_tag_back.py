# test: fail
# known issue: Lost data and wrong answers
# trigger: An earlier rollout is rolled back again, or resumed, after a later release
# effect: It moves the tag behind that release, with exit code 0.
# avoid: Abort outdated rollouts.
"""Repeating `rollout rollback 1` after its module was released again moves the tag back, and strands the accounts.

The control does not repeat the command.
"""

from harness import (
    IS_CONTROL,
    Cluster,
    build_release,
    deploy_accounts,
    get_releases,
    run_and_print,
    run_reproduction,
    start_release,
)


def reproduce():
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("tag", "set", "account", build_release(1))
    names = deploy_accounts(cluster, ["account-0", "account-1"])
    assert start_release(cluster, 2, "--stages", "100%").exit_code == 0
    assert run_and_print(cluster, "rollout", "rollback", 1).exit_code == 0
    assert start_release(cluster, 2, "--stages", "100%").exit_code == 0
    names += deploy_accounts(cluster, ["account-2"])
    if not IS_CONTROL:
        assert run_and_print(cluster, "rollout", "rollback", 1).exit_code == 0
    earlier_releases = get_releases(cluster, names)
    result = start_release(cluster, 4, "--stages", "100%")
    releases = get_releases(cluster, names)
    return result.exit_code == 0 and {*releases.values()} != {4}, (
        f"releases={earlier_releases}; the release of 4 has exit_code={result.exit_code} and leaves releases={releases}"
    )


run_reproduction(reproduce)
