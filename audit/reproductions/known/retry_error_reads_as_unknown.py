# test: pass
"""The error that a method returns to a retried call must be definite, whatever its text.

The text is "cancelled", and with --control "refused".
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("retried_payment"), Cluster(1, replica_count=1)
    for name in ("payer", "bank"):
        cluster.deploy_component(name, module)
    error = "refused" if IS_CONTROL else "cancelled"
    cluster.call_method("payer", "start_payment", payer=refer_to("payer"), bank=refer_to("bank"), error=error)
    assert wait_until(lambda: cluster.call_method("bank", "has_debited"), 30)
    cluster.query_json("upgrade", "bank", module)
    rejection, is_outcome_unknown = wait_until(lambda: cluster.call_method("payer", "get_outcome"), 30)
    return is_outcome_unknown, f"{rejection=}, {is_outcome_unknown=}"


run_reproduction(reproduce)
