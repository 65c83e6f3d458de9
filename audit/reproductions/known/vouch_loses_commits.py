# test: pass
# test: pass --wiped
"""`cluster vouch`, with or without `--accept-data-loss`, must not lose an acknowledged write where a marker shows the risk.

Node 3 lags, node 1 fails, and node 2 restarts on an older disk; the operator vouches for each waiting node.
With `--wiped`, nodes 2 and 3 have lost `store/`, which their `store.created` shows. The control keeps the disks.
"""

import shutil
import sys
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction


def reproduce():
    cluster, is_wiped = Cluster(), "--wiped" in sys.argv
    cluster.deploy_component("counter", COUNTER_V1)
    cluster.call_method("counter", "increment", amount=1)
    copy = cluster.copy_disk(2)
    cluster.stop_node(3)
    assert cluster.call_method("counter", "increment", amount=10) == 11
    cluster.stop_node(1)
    cluster.stop_node(2)
    if is_wiped and not IS_CONTROL:
        for node in (2, 3):
            shutil.rmtree(cluster.get_node_directory(node) / "store")
    elif not IS_CONTROL:
        cluster.restore_disk(2, copy)
    cluster.start_node(2)
    cluster.start_node(3)
    time.sleep(3)
    cluster.print_status()
    for node in (2, 3):
        for flags in ([], ["--accept-data-loss"]):
            print(cluster.run_command("cluster", "vouch", node, *flags, "--timeout", 5))
    time.sleep(3)
    first = cluster.run_command("call", "counter", "get", "--timeout", 10)
    cluster.start_node(1)
    cluster.wait_until_healthy(20)
    cluster.print_status()
    second = cluster.run_command("call", "counter", "get", "--timeout", 10)
    answers = [result.stdout.strip() or result.stderr for result in (first, second)]
    has_loss = any(answer == "1" or "no component" in answer for answer in answers)
    return has_loss, f"acknowledged total=11; answers after the vouch, and after node 1 returned: {answers}"


run_reproduction(reproduce)
