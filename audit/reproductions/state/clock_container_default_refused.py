# test: pass
# test: pass requires=release-0.3 --release-0.3
"""The build must refuse a `#[serde(default)]` struct whose default is the time, and a constant one must be accepted.

With `--release-0.3` that release has built and deployed the former, which must run, and accept an upgrade once confirmed.
"""

import os
import sys

from harness import Cluster, build_module, run_reproduction

from audit.builds import CommandError

SOURCE_NAME = "clock_container_default_refused.rs"


def find_refusal_violations():
    with Cluster(1) as cluster:
        cluster.deploy("desk", build_module(SOURCE_NAME, "v1"))
        assert cluster.try_upgrade("desk", build_module(SOURCE_NAME, "v2,control"))
    try:
        build_module(SOURCE_NAME, "v2")
    except CommandError as error:
        return [] if "Compute the value in a migration step" in str(error) else [str(error)]
    return ["a default that reads the time is accepted"]


def find_release_violations():
    cluster = Cluster(1)
    cluster.binary = os.environ["VATWORK_0_3_BINARY"]
    sampled = build_module(SOURCE_NAME, "v2", cluster.binary)
    with cluster:
        cluster.deploy("desk", sampled)
        cluster.upgrade_nodes()
        cluster.call("desk", "submit_order", order={})
        for module in (build_module(SOURCE_NAME, "v1"), sampled):
            verdicts = [
                cluster.try_upgrade("desk", module, "--allow-removed-methods", *flags)
                for flags in ([], ["--confirm-defaults"])
            ]
            if verdicts != [False, True]:
                return [f"the upgrade to {module=} does not depend on the confirmation"]
    return []


run_reproduction(find_release_violations if "--release-0.3" in sys.argv else find_refusal_violations)
