# test: pass
# test: pass requires=release-0.2 --sdk-0.2
# test: pass requires=release-0.2 --sdk-0.2 --nested
# test: pass requires=release-0.2 --sdk-0.2 --nested --constant
# test: pass requires=release-0.1 --sdk-0.1
# test: fail requires=release-0.2 --sdk-0.2 --release-0.2
# known issue: Lost data and wrong answers
# trigger: A module of the 0.1 or 0.2 SDK adds a field whose default reads the time, and nodes of those releases
#   accepted it, or the upgrade's test misses that default
# effect: The value [changes with each read](journal/bugs/clock-defaults.md) until its record is written.
# avoid: Rebuild the module, or run `migrate` after the upgrade.
"""A stored value must not change between two reads without a write.

The trigger is an added field whose default reads the delivery's time. The control runs `migrate` before the reads.
With `--sdk-0.1` or `--sdk-0.2` the modules are from that SDK, and the upgrade may be refused.
With `--release-0.2` nodes of that release accept the upgrade. With `--nested` the field is in an enum's variant.
With `--constant` its default does not read the time, so the upgrade must be accepted.
"""

import sys
import time

from harness import IS_CONTROL, USES_SDK_0_1, USES_SDK_0_2, Cluster, build_with_selected_sdk, run_reproduction


def find_violations():
    is_constant = "--constant" in sys.argv
    suffix = ",v3" * ("--nested" in sys.argv) + ",v4" * is_constant
    v1, v2 = (build_with_selected_sdk("clock_default_changes_on_read.rs", name + suffix) for name in ["v1", "v2"])
    with Cluster(uses_release_0_2="--release-0.2" in sys.argv) as cluster:
        cluster.deploy("escrow", v1)
        cluster.call("escrow", "lock", id=1, amount=700)
        if not cluster.try_upgrade("escrow", v2):
            assert (USES_SDK_0_1 or USES_SDK_0_2) and not is_constant, "a safe upgrade is refused"
            return []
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
