# test: fail
# known issue: Security
# trigger: A release token is granted a tag through which components with other labels are spawned
# effect: It [chooses the code](journal/bugs/release-token-shares-tag.md) of those labels' new components.
# avoid: Give each application its own tag.
"""A release token for `app=reports` moves a shared tag, and so chooses the code of new components with `app=bank`.

Its rollout selects no component, so nothing is tested. The operator's next release by that tag then misses the bank's earlier
account. In the control the token lacks `--tag`.
"""

from harness import IS_CONTROL, Cluster, build_release, run_reproduction


def reproduce():
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("tag", "set", "account", build_release(1))
    cluster.query_json("deploy", "earlier", "tag:account", "--label", "app=bank")
    tag_flags = [] if IS_CONTROL else ["--tag", "account"]
    _, config = cluster.create_token("reports", "--release", "--label", "app=reports", *tag_flags)
    command = ("rollout", "start", build_release(3), "--config", config)
    assert cluster.run_command(*command, "--label", "app=bank").exit_code != 0
    result = cluster.run_command(*command, "--tag", "account")
    print(result.stdout, result.stderr)

    cluster.query_json("deploy", "later", "tag:account", "--label", "app=bank")
    releases = cluster.get_releases(["earlier", "later"])
    next_release = cluster.run_command("rollout", "start", build_release(2), "--tag", "account", "--soak", "0s")
    print(next_release.stdout, next_release.stderr)
    return releases["later"] == 3, (
        f"the token's rollout of release 3 has exit_code={result.exit_code}, and app=bank has releases={releases}; after "
        f"the operator's release 2, with exit_code={next_release.exit_code}: {cluster.get_releases(releases)}"
    )


run_reproduction(reproduce)
