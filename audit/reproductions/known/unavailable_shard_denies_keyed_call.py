# test: pass
"""A repeat of a keyed `vatwork call` that has run must not read as having had no effect while a shard is unavailable.

Two of three nodes are paused during the repeat, which therefore times out. The control pauses no node.
"""

import json

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction

CALL_COMMAND = ("call", "counter", "increment", '{"amount": 5}', "--idempotency-key", "invoice-17", "--json")


def reproduce():
    cluster = Cluster()
    cluster.deploy_component("counter", COUNTER_V1)
    assert cluster.run_command(*CALL_COMMAND).parse_json() == 5
    paused_nodes = [] if IS_CONTROL else cluster.nodes[1:]
    for node in paused_nodes:
        cluster.pause_node(node)
    repeat = cluster.run_command(*CALL_COMMAND, "--timeout", 5)
    for node in paused_nodes:
        cluster.resume_node(node)
    assert cluster.run_command(*CALL_COMMAND).parse_json() == 5
    is_denied = repeat.exit_code != 0 and not json.loads(repeat.stdout)["error"]["outcome_unknown"]
    return is_denied, f"the call ran, and its repeat got {repeat}"


run_reproduction(reproduce)
