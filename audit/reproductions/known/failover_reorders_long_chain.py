# test: pass
"""Messages that follow a long chain of fulfilled promises must keep their sender's order across a failover.

One delivery sends three messages to the chain and a fourth directly to the object at its end. The leader is killed
once that delivery is acknowledged. With --control it is not. Each message must arrive.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

MESSAGE_COUNT = 3


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("long_chain"), Cluster(3)
    for name in ("sender", "receiver"):
        cluster.deploy_component(name, module)
    for _ in range(20):
        cluster.call_method("sender", "extend_chain", target=refer_to("receiver"), length=5000)
    leader = cluster.get_shard_status(1)["leader"]
    cluster.call_method("sender", "send_numbers", count=MESSAGE_COUNT, direct_target=refer_to("receiver"))
    if not IS_CONTROL:
        cluster.stop_node(leader)

    wait_until(lambda: len(cluster.call_method("receiver", "get_numbers")) > MESSAGE_COUNT, 20)
    numbers = cluster.call_method("receiver", "get_numbers")
    assert len(numbers) == MESSAGE_COUNT + 1, f"messages are missing or duplicated: {numbers=}"
    return numbers != sorted({*numbers, MESSAGE_COUNT}), f"the receiver got {numbers=}"


run_reproduction(reproduce)
