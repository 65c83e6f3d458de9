# test: pass --nested
# test: pass
"""An upgrade must be refused while a stored `Promise<T>` cannot read the old type.

The trigger is a second collection of promises with another value type. The control leaves it out.
With `--nested`, both collections are maps of maps.
"""

import sys

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    suffix = ",control" if IS_CONTROL else ""
    source_name = "nested_promise_schema.rs" if "--nested" in sys.argv else "shared_promise_schema.rs"
    v1, v2 = (build_module(source_name, feature + suffix) for feature in ("v1", "v2"))
    with Cluster() as cluster:
        cluster.deploy("bank", v1)
        cluster.deploy("broker", v1)
        cluster.call("broker", "request_payout", id=1, bank={"$ref": "root:bank"})
        assert cluster.call("broker", "get_payout_cents", id=1) == 700
        cluster.try_upgrade("broker", v2)
        cents = cluster.call("broker", "get_payout_cents", id=1)
        return [] if cents == 700 else [f"payout_cents={cents}, expected=700"]


run_reproduction(find_violations)
