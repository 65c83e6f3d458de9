# test: pass
"""`cluster recover` must finish although the control group's only voter has restarted and waits for the lost node.

In the control that voter does not restart. With `--vouch` the operator vouches for it before the recovery.
"""

import sys

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until


def reproduce():
    cluster = Cluster(replica_count=1)
    cluster.deploy_component("counter", COUNTER_V1)
    replicas = [shard["replicas"][0] for shard in cluster.list_shards()]
    voter, lost_node = replicas[0], max(set(cluster.nodes) - set(replicas))
    cluster.stop_node(lost_node)
    if not IS_CONTROL:
        cluster.stop_node(voter)
        cluster.start_node(voter)
    command = ("cluster", "recover", "--lost-nodes", lost_node)
    assert wait_until(lambda: cluster.run_command(*command).exit_code == 0, 30)
    if "--vouch" in sys.argv:
        cluster.query_json("cluster", "vouch", voter, "--accept-data-loss")
    result = cluster.run_command(*command, "--accept-data-loss", "--timeout", 20)
    cluster.print_status()
    return result.exit_code != 0, f"{result=}"


run_reproduction(reproduce)
