# test: pass
# test: pass --carrier
# test: pass requires=release-0.3 --release-0.3
"""After a rollback, the old version assigns the root a fresh value. The next version must not read the former field.

The rollback must be refused unless the root has an `UnknownFields` member, which `--carrier` gives it.
With `--release-0.3` that release accepts the rollback, so the current one must suspend it and keep the field.
"""

import os
import sys

from harness import Cluster, build_module, run_reproduction

SOURCE_NAME = "fresh_root_keeps_rolled_back_field.rs"


def find_violations():
    has_carrier, uses_release = "--carrier" in sys.argv, "--release-0.3" in sys.argv
    first, second = build_module(SOURCE_NAME, "carrier" * has_carrier), build_module(SOURCE_NAME, "v2")
    cluster = Cluster(1)
    cluster.binary = os.environ["VATWORK_0_3_BINARY"] if uses_release else None
    with cluster:
        cluster.deploy("account", second)
        cluster.call("account", "set_limit", limit=500)
        assert cluster.try_upgrade("account", first, "--allow-removed-methods") == (has_carrier or uses_release)
        if uses_release:
            cluster.stop_nodes()
            cluster.binary = None
            cluster.start_nodes("--suspend-old-modules")
            assert "was rolled back to before 0.4" in cluster.run("inspect", "account")
            assert cluster.try_upgrade("account", second)
            assert cluster.call("account", "get_limit") == 500
        cluster.call("account", "reset")
        assert cluster.try_upgrade("account", second)
        limit = cluster.call("account", "get_limit")
    return [] if limit is None else [f"after the reset {limit=}, expected=None"]


run_reproduction(find_violations)
