# test: fail
# known issue: Lost data and wrong answers
# trigger: An earlier rollout is rolled back again, or resumed, after a later release
# effect: It moves the tag behind that release, with exit code 0.
# avoid: Abort outdated rollouts.
"""`rollout resume` of a rollout that a restore has interrupted moves the tag behind a later release.

Rollout 1 (release 2) awaits its promotion in the archive. After the restore the pipeline repeats its `start`, and then
releases 4. `rollout list` still shows rollout 1 as interrupted, and the operator resumes it. In the control, the operator
resumes it first.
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

from audit.verdict import wait_until


def finish_rollout(cluster):
    run_and_print(cluster, "rollout", "resume", 1)
    if "promotion" in str(get_rollout(cluster, 1)["state"]).lower():
        run_and_print(cluster, "rollout", "promote", 1)
    assert wait_until(lambda: "completed" in str(get_rollout(cluster, 1)["state"]).lower(), 20)


def reproduce():
    original = Cluster(1, replica_count=1)
    original.query_json("tag", "set", "account", build_release(1))
    names = deploy_accounts(original, [f"account-{index}" for index in range(3)])
    assert start_release(original, 2, "--canary", 1, "--soak", "0s", "--manual-promotion").exit_code == 0
    archive = original.scratch_directory / "archive.backup"
    original.query_json("backup", archive)
    original.stop_node(1)
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("restore", archive)
    if IS_CONTROL:
        finish_rollout(cluster)
    else:
        assert start_release(cluster, 2, "--canary", 1, "--soak", "0s").exit_code == 0
    assert start_release(cluster, 4, "--canary", 1, "--soak", "0s").exit_code == 0
    if not IS_CONTROL:
        finish_rollout(cluster)
    names += deploy_accounts(cluster, ["new-account"])
    releases = get_releases(cluster, names)
    return {*releases.values()} != {4}, f"releases={releases}"


run_reproduction(reproduce)
