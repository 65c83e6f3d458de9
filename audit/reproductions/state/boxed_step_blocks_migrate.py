# test: pass
# test: pass --generic
"""`vatwork migrate` must rewrite the entries of a type that has only one default.

The trigger is one type in a `Box<Vec>` and in a `Box<VecDeque>`, which gains a collection. With `--generic` a generic
`#[data]` type replaces `Box`. In the control both have a `Vec`.
"""

import sys

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction


def find_violations():
    suffix = (",v3" if "--generic" in sys.argv else "") + (",control" if IS_CONTROL else "")
    v1, v2 = (build_module("boxed_step_blocks_migrate.rs", version + suffix) for version in ["v1", "v2"])
    with Cluster(1) as cluster:
        cluster.deploy("escrow", v1)
        cluster.call("escrow", "add_legs")
        assert cluster.try_upgrade("escrow", v2)
        try:
            print(cluster.run("migrate", "escrow").rstrip())
        except CommandError as error:
            return [f"migrate fails: {error}"]
    return []


run_reproduction(find_violations)
