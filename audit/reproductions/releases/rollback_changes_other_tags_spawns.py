# test: fail
# known issue: Lost data and wrong answers
# trigger: An `#[init]` is running when a tag moves, the nodes' clocks differ, or two tags share a module
# effect: Spawns stay on the old module unlisted, or a rollback changes the other tag's components.
# avoid: Select by `--label`, and check `vatwork list`.
"""Rolling back one tag's release gives another tag's new components a module that their tag has never had.

The tags `account` (release 1) and `vault` (release 4) both get release 2. A vault is deployed, and the accounts' release
is rolled back. In the control the vaults stay on release 4.
"""

from harness import IS_CONTROL, Cluster, build_release, get_releases, run_and_print, run_reproduction


def reproduce():
    cluster = Cluster(1, replica_count=1)
    for tag, release in (("account", 1), ("vault", 4)):
        cluster.query_json("tag", "set", tag, build_release(release))
        cluster.query_json("deploy", f"old-{tag}", f"tag:{tag}")
    for tag in ["account"] if IS_CONTROL else ["account", "vault"]:
        cluster.query_json("rollout", "start", build_release(2), "--tag", tag, "--canary", 0)
    cluster.query_json("deploy", "new-vault", "tag:vault")
    result = run_and_print(cluster, "rollout", "rollback", 1)
    releases = get_releases(cluster, ["old-account", "old-vault", "new-vault"])
    return releases["new-vault"] != releases["old-vault"], f"exit_code={result.exit_code}, releases={releases}"


run_reproduction(reproduce)
