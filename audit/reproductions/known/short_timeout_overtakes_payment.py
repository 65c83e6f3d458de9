# test: pass
"""A payment is confirmed to its client before a deadline of 9 ms is set. It must run before the timeout.

The link from the payer's shard to the escrow's fails for about 1 s. The control has a deadline of 10 ms.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("party"), Cluster(shard_count=2, replica_count=1, has_proxy=True)
    cluster.deploy_component("escrow", module, 2)
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    assert leaders[1] != leaders[2], leaders
    escrow = cluster.connect_client(leaders[1]).open_session(shard=1).import_name("escrow")
    escrow.call("get_events")
    assert cluster.send_http(leaders[2], "/v1/components/escrow/call/get_events", {})[0] == 200
    cluster.block_directions([(leaders[1], leaders[2])])
    time.sleep(0.1)
    escrow.start_call("record_event", event="payment").wait_for_ack()
    arguments = {"delay_ms": 10 if IS_CONTROL else 9}
    response = cluster.send_http(leaders[2], "/v1/components/escrow/call/set_deadline", arguments)
    assert response[0] == 200, response
    time.sleep(1)
    cluster.block_directions([])
    assert wait_until(lambda: len(escrow.call("get_events")) == 2, 60)
    events = escrow.call("get_events")
    return events != ["payment", "timeout"], f"{events=}"


run_reproduction(reproduce)
