# test: fail
# known issue: Hangs and crashes
# trigger: `replace-shards` replaces a shard that stores sessions
# effect: Keyed calls to a moved component need its home again, and a delayed open undoes `session close`.
# avoid: Repeat `session close` afterwards.
"""After `replace-shards` of its home, a moved component's keyed HTTP calls must not depend on that home.

The ledger gets a keyed call in its home, shard 2, and moves to shard 1. Shard 2 is replaced, and later stopped. A call with
a new key follows. In the control shard 2 is only stopped.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    module, cluster = build_module(), Cluster(11, shard_count=2)
    for name, shard in (("registry", 1), ("ledger", 2), ("sender", 2)):
        cluster.deploy_component(name, module, shard)

    def send_payment(key, node=None):
        return cluster.send_http(
            "components/ledger/call/record_event", {"event": key}, key=key, node=node, timeout_s=15
        )

    assert send_payment("first")[0] == 200
    cluster.query_json("move", "ledger", "--shard", 1, "--max-pause", "5s")
    if not IS_CONTROL:
        cluster.replace_shard(2, "sender", "registry")
        assert cluster.wait_until_healthy(90)
    control, host, home = (set(status["replicas"]) for status in cluster.list_shards())
    stopped_nodes = sorted(home - host, key=lambda node: node in control)[:2]
    assert len(stopped_nodes) == 2, f"{host=} {home=}"
    node = min(host)
    assert send_payment("second", node)[0] == 200
    for stopped_node in stopped_nodes:
        cluster.stop_node(stopped_node)
    time.sleep(3)
    unkeyed, keyed = cluster.send_http("components/ledger/call/get_price", node=node), send_payment("third", node)
    assert unkeyed[0] == 200, unkeyed
    return keyed[0] != 200, f"{unkeyed=} {keyed=}"


run_reproduction(reproduce)
