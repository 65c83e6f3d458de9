# test: fail
# known issue: Lost data and wrong answers
# trigger: `tag set` changes a tag while its release soaks or awaits a promotion
# effect: The release [overwrites it](journal/bugs/outdated-rollout-moves-tag.md), and neither command says so.
# avoid: Abort the release first.
"""A release that began before a `tag set` must not undo it silently.

The tag is set to release 4 while release 2 awaits its promotion. The control sets it after the promotion.
"""

from harness import IS_CONTROL, Cluster, build_release, deploy_accounts, run_and_print, run_reproduction, start_release


def reproduce():
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("tag", "set", "account", build_release(1))
    deploy_accounts(cluster, ["first", "second"])
    assert start_release(cluster, 2, "--canary", 1, "--soak", "0s", "--manual-promotion").exit_code == 0
    commands = [("tag", "set", "account", build_release(4)), ("rollout", "promote", 1)]
    exit_codes = [
        run_and_print(cluster, *command).exit_code for command in (commands[::-1] if IS_CONTROL else commands)
    ]
    deploy_accounts(cluster, ["third"])
    release = cluster.call_method("third", "get_release")
    return not any(exit_codes) and release != 4, f"{exit_codes=}, and a new account has {release=}, expected 4"


run_reproduction(reproduce)
