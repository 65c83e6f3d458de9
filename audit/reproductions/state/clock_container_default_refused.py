# test: pass
# test: fail --unconfirmed
# known issue: Other defects
# trigger: A field's default, or its struct's `Default`, reads the time or the incarnation
# effect: An upgrade that keeps the default is [refused](journal/bugs/default-changes-between-samples.md) too.
# avoid: Run `migrate` or pass `--allow-removed-methods`, as the refusal says.
"""An upgrade that adds a field to a `#[serde(default)]` struct must be accepted, also if its default is the time.

In the control that default is a constant. `--unconfirmed` omits `--allow-removed-methods`.
"""

import sys

from harness import IS_CONTROL, Cluster, build_module, run_reproduction

FLAGS = [] if "--unconfirmed" in sys.argv else ["--allow-removed-methods"]


def find_violations():
    v1 = build_module("clock_container_default_refused.rs", "v1")
    v2 = build_module("clock_container_default_refused.rs", "v2,control" if IS_CONTROL else "v2")
    with Cluster() as cluster:
        cluster.deploy("desk", v1)
        is_accepted = cluster.try_upgrade("desk", v2, *FLAGS)
    return [] if is_accepted else [f"the upgrade is refused with flags={FLAGS}"]


run_reproduction(find_violations)
