# test: race
"""A timer of 10 ms or more must follow a result that was sent before it was due, through outages of under 3 s.

The payer's shard is isolated when the timer is due, so the relay answers the poll before the result reaches it.
The link from the relay to the escrow then fails, while the payer's links recover one by one. All links work again
after 2.4 s. With --control the link from the relay to the escrow fails from the start, so the relay answers last.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("observer"), Cluster(4, shard_count=3, replica_count=1, has_proxy=True)
    for name, shard in (("payer", 1), ("relay", 2), ("escrow", 3)):
        cluster.deploy_component(name, module, shard)
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    assert len(set(leaders[1:])) == 3, leaders
    sessions = {shard: cluster.connect_client(leaders[shard]).open_session(shard=shard) for shard in (1, 3)}
    payer, escrow = sessions[1].import_name("payer"), sessions[3].import_name("escrow")

    def block_links(*shard_pairs):
        links = [(leaders[first], leaders[second]) for first, second in shard_pairs]
        cluster.block_directions(links + [link[::-1] for link in links])

    cluster.call_method("escrow", "watch_relayed_answer", relay=refer_to("relay"), source=refer_to("payer"))
    time.sleep(0.5)
    block_links((1, 2), (1, 3), *([(2, 3)] if IS_CONTROL else []))
    start_s = time.monotonic()
    time.sleep(0.02)
    escrow.call("set_deadline", delay_ms=300)
    payer.call("resolve_result")
    assert time.monotonic() - start_s < 0.3, "missed trigger: the payment was confirmed after its deadline"
    for offset_s, shard_pairs in ((0.6, [(1, 3), (2, 3)]), (1.4, [(2, 3)]), (2.4, [])):
        time.sleep(start_s + offset_s - time.monotonic())
        block_links(*shard_pairs)
    assert wait_until(lambda: len(escrow.call("get_events")) == 2, 30)
    events = escrow.call("get_events")
    return events[0] == "timeout", f"{events=}"


run_reproduction(reproduce)
