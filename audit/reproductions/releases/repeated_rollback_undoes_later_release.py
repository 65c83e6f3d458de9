# test: pass
# test: pass --canary
"""Repeating a finished rollback must not downgrade a later release.

Release 2 is released by tag and rolled back. It is then released again by label, which completes. With `--canary`, it
is released again by tag, and awaits its promotion. The rollback is then repeated. The control omits that.
"""

import sys

from harness import IS_CONTROL, Cluster, build_release, run_and_print, run_reproduction

HAS_CANARY = "--canary" in sys.argv


def reproduce():
    old_module, new_module = build_release(1), build_release(2)
    cluster, names = Cluster(1, replica_count=1), ["first", "second", "third"]
    cluster.query_json("tag", "set", "account", old_module)
    for name in names:
        cluster.query_json("deploy", name, "tag:account", "--label", "app=bank")
    cluster.query_json("rollout", "start", new_module, "--tag", "account", "--soak", "0s")
    cluster.query_json("rollout", "rollback", 1)
    flags = ["--tag", "account", "--canary", 2, "--manual-promotion"] if HAS_CANARY else ["--label", "app=bank"]
    cluster.query_json("rollout", "start", new_module, "--soak", "0s", *flags)
    expected = [cluster.call_method(name, "get_release") for name in names]
    if not IS_CONTROL:
        run_and_print(cluster, "rollout", "rollback", 1)
    releases = [cluster.call_method(name, "get_release") for name in names]
    run_and_print(cluster, "rollout", "list")
    return releases != expected, f"{expected=} {releases=}"


run_reproduction(reproduce)
