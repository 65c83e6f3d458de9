# test: pass
# test: pass --error
"""A retried call whose first attempt committed must not read as a definite failure if a pipelined tail call traps.

With `--error` its target returns an error instead. In the control the tail call is not pipelined.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def wait_until(get_value):
    deadline = time.monotonic() + 30
    while not (value := get_value()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return value


def find_violations():
    features = ("v1", "control" if IS_CONTROL else "v2,v3" if "--error" in sys.argv else "v2")
    v1, v2 = (build_module("retry_hides_outcome_behind_pipeline.rs", feature) for feature in features)
    with Cluster(1) as cluster:
        cluster.deploy("bank", v1)
        cluster.deploy("payer", v1)
        cluster.call("payer", "start_payment", bank={"$ref": "root:bank"})
        wait_until(lambda: cluster.call("bank", "count_payments"))
        assert cluster.try_upgrade("bank", v2)
        rejection, may_have_effect = wait_until(lambda: cluster.call("payer", "get_outcome"))
    return [] if may_have_effect else [f"the payment committed, but its outcome is the definite {rejection=}"]


run_reproduction(find_violations)
