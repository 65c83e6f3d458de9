# test: pass requires=release-0.2
"""A failed notification that release 0.2 stored keeps its context when its component terminates after a binary upgrade.

The control starts from the current binary.
"""

import os
import time
from pathlib import Path

from support import BINARY, IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until


def run_scenario():
    first_binary = BINARY if IS_CONTROL else Path(os.environ["VATWORK_0_2_BINARY"])
    module, _ = build_agent(BINARY)
    cluster = Cluster(node_count=1, binary=first_binary)
    for name in ("contract", "bank"):
        cluster.query_json("deploy", name, module)
    cluster.call_method("contract", "set_failing", is_failing=True)
    cluster.call_method(
        "contract", "send_items", target=create_root_reference("bank"), stream="s", count=3, byte_count=8, is_call=True
    )
    assert wait_until(lambda: len(cluster.query_json("dead-letters", "contract")) == 3, 20)
    cluster.stop_nodes()
    cluster.binary = BINARY
    cluster.start_nodes()
    expected_context = cluster.query_json("dead-letters", "contract", "--show", 2)["arguments"]
    cluster.query_json("terminate", "contract")
    time.sleep(3)
    context = cluster.query_json("dead-letters", "contract", "--show", 2)["arguments"]
    return context == expected_context, f"context={context} expected_context={expected_context}"


run_reproduction(run_scenario)
