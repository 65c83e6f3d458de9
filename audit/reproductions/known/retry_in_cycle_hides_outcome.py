# test: pass
"""A retried call whose first attempt committed must not read as a definite failure if the retry ends in a wait cycle.

With --control the retry returns an error, which answers for every attempt.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("retried_payment"), Cluster(1, shard_count=2, replica_count=1)

    def run_payment(bank_shard: int) -> list:
        payer, bank, error = f"payer-{bank_shard}", f"bank-{bank_shard}", "refused" if IS_CONTROL else None
        cluster.deploy_component(payer, module)
        cluster.deploy_component(bank, module, bank_shard)
        cluster.call_method(payer, "start_payment", payer=refer_to(payer), bank=refer_to(bank), error=error)
        assert wait_until(lambda: cluster.call_method(bank, "has_debited"), 30)
        cluster.query_json("upgrade", bank, module)
        assert (outcome := wait_until(lambda: cluster.call_method(payer, "get_outcome"), 30))
        return outcome

    outcomes = [run_payment(bank_shard) for bank_shard in (1, 2)]
    return any(is_unknown == IS_CONTROL for _, is_unknown in outcomes), f"{outcomes=}"


run_reproduction(reproduce)
