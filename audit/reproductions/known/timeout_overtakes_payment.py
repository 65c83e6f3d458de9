# test: race
# test: race --partition
# test: race --partition --long
"""A payment is confirmed to its client before a deadline. It must run before the timeout.

The trigger is a burst of 21 MB ahead of it in its flow, on a healthy cluster. With `--partition` it is a client's
acknowledged call from a session in another shard, while the link between the two leaders fails for 2 s. With
`--long` it fails for 8 s, and neither shard has another replica.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until


def reproduce():
    module, has_partition = build_module("party"), "--partition" in sys.argv
    is_long = "--long" in sys.argv
    cluster = Cluster(shard_count=2, replica_count=1 if is_long else 3, has_proxy=has_partition)
    session = cluster.connect_client(cluster.get_shard_status(1)["leader"]).open_session(shard=1)
    late_margins_ms, timely_count = [], 0
    lead_s = 0.3 if has_partition else 0.6
    for index in range(3 if has_partition else 10):
        cluster.deploy_component(f"payer{index}", module, 1)
        cluster.deploy_component(f"escrow{index}", module, 2)
        payer, escrow = session.import_name(f"payer{index}"), session.import_name(f"escrow{index}")
        leaders = [shard["leader"] for shard in cluster.list_shards()]
        deadline = escrow.call("set_deadline", delay_ms=2000) / 1e6
        time.sleep(max(0, deadline - lead_s - time.time()))
        if has_partition:
            cluster.block_directions([] if IS_CONTROL else [(leaders[1], leaders[2])])
            time.sleep(0.02)
            escrow.start_call("record_event", event="payment").wait_for_ack()
        else:
            payer.call("send_payment", escrow=escrow, backlog_count=0 if IS_CONTROL else 7000)
        margin_s = deadline - time.time()
        if has_partition:
            time.sleep(8 if is_long else 2)
            cluster.block_directions([])
            cluster.wait_until_healthy(30)
        elif not IS_CONTROL:
            lead_s = min(1.9, lead_s + 0.12 - margin_s)
        assert wait_until(lambda: len(escrow.call("get_events")) == 2, 60)
        events = escrow.call("get_events")
        print(f"margin_s={margin_s:.3f} events={events}")
        if margin_s > 0.05:
            timely_count += 1
            late_margins_ms += [round(margin_s * 1000)] if events[0] == "timeout" else []
    assert timely_count, "missed trigger: no payment was confirmed before its deadline"
    return late_margins_ms, (
        f"{len(late_margins_ms)} of {timely_count} timely payments ran after the timeout; confirmed {late_margins_ms} ms before it was due"
    )


run_reproduction(reproduce)
