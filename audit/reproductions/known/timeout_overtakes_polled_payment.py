# test: race
# test: race --second-outage
"""A timer must follow a payment that was sent before it was due, through an outage.

By default the payment is a result that a relay in a third shard follows, and the link from the payer to the relay
fails for 1.5 s. With `--second-outage` it is a direct message, and its link fails for 1.5 s, shortly after it has
recovered from an outage of over 3 s, during which an unordered timer fired. With `--late-recovery` that link fails once, for 2.8 s.
The control omits the outage, or with `--second-outage` the first one.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("observer"), Cluster(4, shard_count=3, replica_count=1, has_proxy=True)
    for name, shard in (("payer", 1), ("relay", 2), ("escrow", 3), ("bystander", 3)):
        cluster.deploy_component(name, module, shard)
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    assert len(set(leaders[1:])) == 3, leaders
    sessions = {shard: cluster.connect_client(leaders[shard]).open_session(shard=shard) for shard in (1, 3)}
    payer, remote_escrow, remote_bystander = map(sessions[1].import_name, ("payer", "escrow", "bystander"))
    escrow, bystander = map(sessions[3].import_name, ("escrow", "bystander"))
    has_second_outage, has_late_recovery = "--second-outage" in sys.argv, "--late-recovery" in sys.argv
    is_direct = has_second_outage or has_late_recovery
    link = (leaders[1], leaders[3 if is_direct else 2])
    if not is_direct:
        cluster.call_method("escrow", "watch_relayed_answer", relay=refer_to("relay"), source=refer_to("payer"))
        time.sleep(0.5)
    if has_second_outage and not IS_CONTROL:
        cluster.block_directions([link, link[::-1]])
        bystander.call("set_deadline", delay_ms=0)
        assert wait_until(lambda: bystander.call("get_events"), 10, 0.02)
        time.sleep(3.1)
        cluster.block_directions([])
        remote_bystander.call("get_events")
    cluster.block_directions([] if IS_CONTROL and not has_second_outage else [link, link[::-1]])
    start_s = time.monotonic()
    time.sleep(0.02)
    escrow.call("set_deadline", delay_ms=300)
    if is_direct:
        payer.call("send_payment", escrow=remote_escrow, padding_bytes=0)
    else:
        payer.call("resolve_result")
    assert time.monotonic() - start_s < 0.3, "missed trigger: the payment was confirmed after its deadline"
    time.sleep(start_s + (2.8 if has_late_recovery else 1.5) - time.monotonic())
    cluster.block_directions([])
    assert wait_until(lambda: len(escrow.call("get_events")) == 2, 30)
    events = escrow.call("get_events")
    return events[0] == "timeout", f"{events=}"


run_reproduction(reproduce)
