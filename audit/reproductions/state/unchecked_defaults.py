# test: pass --collection
# test: pass requires=release-0.3 --clock --sdk-0.3
# test: pass requires=release-0.2 --sdk-0.2
"""An idle record must keep a default that holds a collection, reads the time, or is in a module of the 0.2 SDK.

The argument is `--collection`, `--clock` or `--sdk-0.2`. The control runs `vatwork migrate` first.
"""

import sys

from harness import IS_CONTROL, Cluster, build_module, build_with_selected_sdk, run_reproduction

FEATURE_SUFFIX = {"--collection": ",v4", "--clock": ",v5", "--sdk-0.2": ""}[sys.argv[1]]


def find_violations():
    v1, v2 = (build_with_selected_sdk("unchecked_defaults.rs", version + FEATURE_SUFFIX) for version in ("v1", "v2"))
    v3 = build_module("unchecked_defaults.rs", "v3" + FEATURE_SUFFIX)
    with Cluster(1) as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account")
        assert cluster.try_upgrade("ledger", v2)
        cluster.upgrade_nodes()
        if IS_CONTROL:
            cluster.run("migrate", "ledger")
        assert cluster.try_upgrade("ledger", v3) or not IS_CONTROL
        limit = cluster.call("ledger", "get_limit")
    return [] if limit == 1000 else [f"limit={limit}, expected=1000"]


run_reproduction(find_violations)
