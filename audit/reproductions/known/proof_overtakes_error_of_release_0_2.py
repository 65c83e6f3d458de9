# test: pass requires=release-0.2
"""A proof must follow an error whose back-off began under release 0.2.

An escrow multiplies its retries to a contract, so the delays of its errors add up. The nodes are upgraded, and the
contract is terminated. In the control the nodes start with the current binary, and are only restarted.
"""

import os
import signal
import time
from pathlib import Path

import support
from support import BINARY, IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module = build_module("refused_claims")
    if not IS_CONTROL:
        support.BINARY = Path(os.environ["VATWORK_0_2_BINARY"])
    cluster = Cluster(3, shard_count=2)
    for name, shard in (("contract", 1), ("escrow", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("escrow", "start_claims", contract=refer_to("contract"))
    time.sleep(5)
    for node in cluster.nodes:
        cluster.stop_node(node, signal.SIGTERM)
    cluster.inner.binary = support.BINARY = BINARY
    for node in cluster.nodes:
        cluster.start_node(node)
    cluster.query_json("terminate", "contract")
    assert wait_until(lambda: cluster.call_method("escrow", "get_late_error_count") is not None, 30)
    time.sleep(5)
    late_error_count = cluster.call_method("escrow", "get_late_error_count")
    return late_error_count > 0, f"{late_error_count=}"


run_reproduction(reproduce)
