# test: pass requires=release-0.3 --sdk-0.3
# test: pass --unconfirmed
"""An upgrade that adds a field to a `#[serde(default)]` struct must be accepted, also if its default is the time.

In the control that default is a constant. With `--unconfirmed` the current SDK's build must refuse the time instead.
"""

import sys

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction

FLAGS = ["--allow-removed-methods"]


def find_unrefused_build():
    try:
        build_module("clock_container_default_refused.rs", "v2")
    except CommandError as error:
        return [] if "Compute the value in a migration step" in str(error) else [str(error)]
    return ["a default that reads the time is accepted"]


def find_violations():
    v1 = build_module("clock_container_default_refused.rs", "v1")
    v2 = build_module("clock_container_default_refused.rs", "v2,control" if IS_CONTROL else "v2")
    with Cluster() as cluster:
        cluster.deploy("desk", v1)
        is_accepted = cluster.try_upgrade("desk", v2, *FLAGS)
    return [] if is_accepted else [f"the upgrade is refused with flags={FLAGS}"]


run_reproduction(find_unrefused_build if "--unconfirmed" in sys.argv else find_violations)
