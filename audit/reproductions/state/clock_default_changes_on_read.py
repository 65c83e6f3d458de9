# test: pass requires=release-0.3 --sdk-0.3
# test: pass requires=release-0.2 --sdk-0.2 --sdk-0.3
# test: pass requires=release-0.1 --sdk-0.1 --sdk-0.3
"""A stored value must not change between two reads without a write.

The trigger is an added field whose default reads the delivery's time. The control runs `migrate` before the reads.
With `--sdk-0.1` or `--sdk-0.2` that release runs everything before the reads, and the component is then rebuilt.
"""

import time

from harness import IS_CONTROL, Cluster, build_with_selected_sdk, run_reproduction


def find_violations():
    v1, v2 = (build_with_selected_sdk("clock_default_changes_on_read.rs", name) for name in ["v1", "v2"])
    with Cluster() as cluster:
        cluster.deploy("escrow", v1)
        cluster.call("escrow", "lock", id=1, amount=700)
        assert cluster.try_upgrade("escrow", v2)
        cluster.upgrade_nodes()
        if IS_CONTROL:
            cluster.run("migrate", "escrow")
        first_us, _ = cluster.call("escrow", "get_deadline", id=1)
        time.sleep(2)
        second_us, has_passed = cluster.call("escrow", "get_deadline", id=1)
    return (
        [] if first_us == second_us else [f"deadline_us={first_us} became {second_us} without a write, {has_passed=}"]
    )


run_reproduction(find_violations)
