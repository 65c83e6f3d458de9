# test: pass
# test: pass --trap
"""A call with `retry_on_upgrade` whose first attempt committed must not be reported as having had no effect.

A bank's transient session commits a payment and defers its answer. The bank is upgraded, so the retry gets
`Abandoned`. With --trap the target is the bank's root, and the new version traps in the retry.
With --control the payer uses `call`, and gets `Upgraded`.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    has_trap = "--trap" in sys.argv
    module = build_module("interrupted_payment")
    new_module = build_module("interrupted_payment", "v2") if has_trap else module
    cluster = Cluster(1, shard_count=2, replica_count=1)
    cluster.deploy_component("bank", module, 1)
    cluster.deploy_component("payer", module, 2)
    cluster.call_method(
        "payer", "start_payment", bank=refer_to("bank"), uses_session=not has_trap, is_retried=not IS_CONTROL
    )
    assert wait_until(lambda: cluster.call_method("bank", "count_payments") == 1, 30)
    cluster.query_json("upgrade", "bank", new_module)
    rejection, may_have_effect = wait_until(lambda: cluster.call_method("payer", "get_outcome"), 30)
    payment_count = cluster.call_method("bank", "count_payments")
    return payment_count == 1 and not may_have_effect, f"{payment_count=} {may_have_effect=} {rejection=}"


run_reproduction(reproduce)
