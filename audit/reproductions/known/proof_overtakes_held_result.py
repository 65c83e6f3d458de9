# test: pass
# test: pass --message
"""An agent's proof must follow the agent's result, also if that result contains another component's proof.

The escrow watches an unrelated promise whose shard it cannot reach. Each agent answers the escrow with a contract's
proof, and exits later. A notifier answers with the agent's proof. The control has no failed link.
With `--message`, each agent sends a message after its answer instead of exiting.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction

AGENT_COUNT = 4


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("observer"), Cluster(4, shard_count=3, replica_count=1, has_proxy=True)
    for name, shard in (("hub", 1), ("source", 1), ("escrow", 3)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("hub", "request_answer", source=refer_to("source"), receiver=refer_to("escrow"))
    for index in range(AGENT_COUNT):
        contract, agent, notifier = f"contract{index}", f"agent{index}", f"notifier{index}"
        cluster.deploy_component(contract, module, 2)
        for reporter, monitored, event in ((agent, contract, f"result{index}"), (notifier, agent, f"proof{index}")):
            cluster.deploy_component(reporter, module, 2)
            cluster.call_method(
                "escrow", "request_report", reporter=refer_to(reporter), contract=refer_to(monitored), event=event
            )
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    assert len(set(leaders[1:])) == 3, leaders

    def call_method(component, method, **arguments):
        assert cluster.send_http(leaders[2], f"/v1/components/{component}/call/{method}", arguments)[0] == 200

    cluster.block_directions([] if IS_CONTROL else [(leaders[1], leaders[3]), (leaders[3], leaders[1])])
    time.sleep(0.2)
    call_method("escrow", "watch_result")
    # The interval gives each held result a different review time.
    for index in range(AGENT_COUNT):
        call_method(f"contract{index}", "exit_component")
        time.sleep(0.25)
    time.sleep(2)
    for index in range(AGENT_COUNT):
        if "--message" in sys.argv:
            cluster.call_method(f"agent{index}", "send_payment", escrow=refer_to("escrow"), padding_bytes=0)
        else:
            call_method(f"agent{index}", "exit_component")
    # The outage outlasts the poll of a termination.
    time.sleep(4)
    events = cluster.reconnect_and_get_events("escrow", 2 * AGENT_COUNT)
    if "--message" in sys.argv:
        # No prefix of `events` may have more payments than results.
        return any(2 * events[:end].count("payment") > end for end in range(len(events))), f"{events=}"
    has_bug = any(events.index(f"proof{index}") < events.index(f"result{index}") for index in range(AGENT_COUNT))
    return has_bug, f"{events=}"


run_reproduction(reproduce)
