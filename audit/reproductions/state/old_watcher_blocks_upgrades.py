# test: pass requires=release-0.2 --sdk-0.2
"""An upgrade that changes no type must be accepted although release 0.2 changed the outcome of a pending watcher.

The control creates the watcher after that change.
"""

from harness import IS_CONTROL, Cluster, build_module, build_with_selected_sdk, run_reproduction

SOURCE_NAME = "old_watcher_blocks_upgrades.rs"


def find_violations():
    v1, v2 = (build_with_selected_sdk(SOURCE_NAME, version) for version in ("v1", "v2"))
    v3 = build_module(SOURCE_NAME, "v3")
    with Cluster(1) as cluster:
        cluster.deploy("market", v1)
        cluster.deploy("desk", v2 if IS_CONTROL else v1)
        cluster.call("desk", "request_quote", market={"$ref": "root:market"})
        assert cluster.try_upgrade("desk", v2)
        cluster.upgrade_nodes()
        is_accepted = cluster.try_upgrade("desk", v3, "--allow-removed-methods")
    return [] if is_accepted else ["the upgrade is refused even with --allow-removed-methods"]


run_reproduction(find_violations)
