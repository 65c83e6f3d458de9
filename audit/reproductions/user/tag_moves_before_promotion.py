# test: fail
# known issue: Lost data and wrong answers
# trigger: `--canary` exceeds the number of components, or the selected ones end during a soak
# effect: The soak and the promotion are skipped, and the tag moves early.
# avoid: Give `--canary` as a percentage, and watch the tag.
"""A rollout moves its tag before the second of three stages, so every new contract gets the version under test.

The selected contracts end during the first stage, and others replace them. In the control they stay.
"""

from releases import IS_CONTROL, Cluster, deploy_accounts, run_and_print, run_reproduction, start_release


def reproduce():
    cluster = Cluster(3, shard_count=2)
    names = deploy_accounts(cluster, 10)
    old_module = cluster.query_json("tag", "list")["account"]
    assert start_release(cluster, 2, "--stages", "1,3,100%", "--manual-promotion", "--soak", "0s").exit_code == 0
    for name in names:
        if not IS_CONTROL:
            cluster.query_json("terminate", name)
        cluster.query_json("deploy", f"next-{name}", "tag:account")
    run_and_print(cluster, "rollout", "promote", 1)
    rollout = cluster.query_json("rollout", "list")[0]
    has_moved = cluster.query_json("tag", "list")["account"] != old_module
    cluster.query_json("deploy", "newest", "tag:account")
    return has_moved, (
        f"after one of two promotions: state={rollout['state']}, stage_index={rollout['progress']['stage_index']}, "
        f"has_moved={has_moved}, and a new component runs release={cluster.call_method('newest', 'get_release')}"
    )


run_reproduction(reproduce)
