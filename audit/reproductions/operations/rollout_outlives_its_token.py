# test: fail --revoke
# known issue: Security
# trigger: A release token shares a tag with other labels, or is revoked during its rollout
# effect: It chooses the code of those labels' new components, and its rollout continues.
# avoid: Give each application its own tag, and abort a revoked token's rollouts.
"""A release token expires during its rollout's soak, and the rollout then upgrades the other components and moves the tag.

With `--revoke` an operator revokes the token instead, as after a theft. In the control the operator also aborts the rollout.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, build_release, run_reproduction

from audit.verdict import wait_until

REVOKES = "--revoke" in sys.argv


def reproduce():
    old_module, new_module = build_release(1), build_release(3)
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("tag", "set", "account", old_module)
    names = [f"account-{index}" for index in range(10)]
    for name in names:
        cluster.query_json("deploy", name, "tag:account", "--label", "app=bank")
    flags = [] if REVOKES else ["--expires", "6s"]
    token, config = cluster.create_token("pipeline", "--release", "--label", "app=bank", "--tag", "account", *flags)
    cluster.query_json(
        "rollout",
        "start",
        new_module,
        "--tag",
        "account",
        "--canary",
        1,
        "--soak",
        "15s",
        "--detach",
        "--config",
        config,
    )

    def count_upgrades():
        return list(cluster.get_releases(names).values()).count(3)

    assert wait_until(lambda: count_upgrades() == 1, 10)
    if REVOKES:
        result = cluster.run_command("token", "revoke", token["id"])
        print(f"token revoke: exit_code={result.exit_code} {result.stdout} {result.stderr}")
    assert wait_until(lambda: cluster.send_http(1, "/v1/rollouts", token=token["token"], method="GET")[0] == 401, 10)
    if IS_CONTROL:
        cluster.query_json("rollout", "abort", 1)
    earlier_count = count_upgrades()
    assert earlier_count == 1
    wait_until(lambda: count_upgrades() == len(names), 25 if IS_CONTROL else 70, 0.5)
    time.sleep(2)
    print(cluster.run_command("rollout", "status", 1).stdout)
    cluster.query_json("deploy", "later", "tag:account")
    later_count = count_upgrades() - earlier_count
    return later_count, (
        f"{later_count} of {len(names)} components were upgraded after the token got 401, and the tag has "
        f"release={cluster.call_method('later', 'get_release')}"
    )


run_reproduction(reproduce)
