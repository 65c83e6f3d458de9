# test: fail
# known issue: Lost data and wrong answers
# trigger: A moved component's host is cut off from its home
# effect: A final page lacks an event whose call was answered.
# avoid: Keep reading.
"""A page without `has_more` or unavailable shards must have every event that was answered before the read.

The component has moved from its home, and the link between the leaders of its home and its host is cut for the duration
of one call and one read. In the control it has not moved.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module("ledger"), Cluster(shard_count=2, has_proxy=True)
    cluster.deploy_component("ledger", module, 2 if IS_CONTROL else 1)
    cluster.query_json("move", "ledger", "--shard", 2, "--max-pause", "5s")

    def get_leaders():
        return [cluster.get_shard_status(shard)["leader"] for shard in (1, 2)]

    assert wait_until(lambda: len(set(get_leaders())) == 2, 30)
    home_leader, host_leader = get_leaders()
    (third_node,) = set(cluster.nodes) - {home_leader, host_leader}

    def append_and_read(number):
        assert cluster.send_http("components/ledger/call/append_trade", {"number": number}, node=third_node)[0] == 200
        status, page = cluster.send_http("streams/trades/read", {}, node=third_node)
        assert status == 200, page
        return page

    append_and_read(1)
    time.sleep(1)
    cluster.block_directions([(host_leader, home_leader), (home_leader, host_leader)])
    time.sleep(0.05)
    page = append_and_read(2)
    bodies = [event["body"] for event in page.pop("events")]
    del page["cursor"]
    return bodies != [1, 2] and not any(page.values()), f"{bodies=} {page=}"


run_reproduction(reproduce)
