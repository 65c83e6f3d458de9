# test: pass
"""A delivery that sends to a fully resolved chain of two promises must be able to exit.

With --control the chain has one promise.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("long_chain"), Cluster(1, replica_count=1)
    for name in ("sender", "receiver"):
        cluster.deploy_component(name, module)
    cluster.call_method("sender", "extend_chain", target=refer_to("receiver"), length=1 if IS_CONTROL else 2)
    result = cluster.run_command("call", "sender", "send_and_exit", '{"count": 1}')
    numbers = cluster.call_method("receiver", "get_numbers")
    return numbers != [0], f"the receiver got {numbers=}, with {result.stderr=}"


run_reproduction(reproduce)
