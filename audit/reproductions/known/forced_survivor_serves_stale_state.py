# test: pass --revocation --informed-node
# test: fail
# test: fail --revocation
# known issue: Lost data and wrong answers
# trigger: `force-recover` from a survivor that lacks commits which only clients saw, or which was last elected under
#   release 0.1
# effect: The shard [serves its stale state](journal/design/lost-shards.md#what-remains), which in the first case is
#   inherent. In the second a peer can also drop its new messages. A forced control group loses a token's revocation
#   [unless a node that has it returns](journal/bugs/lost-revocation.md).
# avoid: Start a missing voter instead. After forcing shard 0, check `token list`.
"""A forced survivor that lacks a commit which only a client saw must not serve the earlier state.

With `--revocation` the commit is a token's revocation. The control stops the survivor after the commits.
With `--informed-node` too, one node that has the revocation starts after the recovery.
"""

import sys
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

SURVIVOR = 3
READ_PATH = "/v1/components/counter/call/get"


def reproduce():
    cluster = Cluster()
    cluster.deploy_component("counter", COUNTER_V1)
    created = cluster.query_json("token", "create", "desk", "--root", "counter")
    token = created["token"]
    assert wait_until(lambda: cluster.send_http(SURVIVOR, READ_PATH, token=token)[0] == 200, 20)
    time.sleep(3)  # Each node stores the cluster map.
    if not IS_CONTROL:
        cluster.stop_node(SURVIVOR)
    expected = cluster.call_method("counter", "increment", amount=5)
    print(cluster.run_command("token", "revoke", created["id"], "--timeout", 5))
    assert wait_until(lambda: cluster.send_http(1, READ_PATH, token=token)[0] == 401, 10)
    time.sleep(2)
    for node in cluster.nodes:
        cluster.stop_node(node)
    cluster.start_node(SURVIVOR)
    for shard in (0, 1):
        command = ("cluster", "force-recover", shard, SURVIVOR, "--accept-data-loss")
        assert wait_until(lambda command=command: cluster.run_command(*command).exit_code == 0, 20, 1)
    if not wait_until(lambda: cluster.send_http(SURVIVOR, READ_PATH)[0] == 200, 20):
        assert not IS_CONTROL
        return False, "the forced survivor does not serve"
    if "--informed-node" in sys.argv:
        cluster.start_node(1)
        wait_until(lambda: cluster.send_http(SURVIVOR, READ_PATH, token=token)[0] == 401, 20)
    if "--revocation" in sys.argv:
        status, _ = cluster.send_http(SURVIVOR, READ_PATH, token=token)
        return status == 200, f"the revoked token got status={status}"
    total = cluster.call_method("counter", "get")
    return total != expected, f"total={total}, expected={expected}"


run_reproduction(reproduce)
