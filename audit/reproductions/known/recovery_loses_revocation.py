# test: pass
"""A token stays revoked although the control group is recovered from a survivor that lacks the revocation.

The command is killed as soon as it has revoked the tokens, and is run again. The operator's idempotency keys must
still hold with the token that it writes. The control stops the survivor after the revocation.
"""

import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

SURVIVOR = 3
READ_PATH, WRITE_PATH = "/v1/components/counter/call/get", "/v1/components/counter/call/increment"


def reproduce():
    cluster = Cluster()
    cluster.deploy_component("counter", COUNTER_V1)
    created = cluster.query_json("token", "create", "desk", "--root", "counter")
    token = created["token"]
    assert wait_until(lambda: cluster.send_http(SURVIVOR, READ_PATH, token=token)[0] == 200, 20)
    response = cluster.send_http(SURVIVOR, WRITE_PATH, {"amount": 5}, key="payment")
    time.sleep(3)  # The survivor has every commit so far.
    if not IS_CONTROL:
        cluster.stop_node(SURVIVOR)
    cluster.start_command("token", "revoke", created["id"])
    assert wait_until(lambda: cluster.send_http(1, READ_PATH, token=token)[0] == 401, 20)
    for node in cluster.nodes:
        cluster.stop_node(node)
    cluster.start_node(SURVIVOR)
    assert wait_until(lambda: cluster.run_command("cluster", "recover", "--lost-nodes", "1,2").exit_code == 0, 30)

    command = cluster.start_command("cluster", "recover", "--lost-nodes", "1,2", "--accept-data-loss")
    assert wait_until(lambda: "forcing this replica" in cluster.get_log_path(SURVIVOR).read_text(), 60, 0.01)
    command.kill()
    cluster.recover_cluster([1, 2])
    assert wait_until(lambda: cluster.send_http(SURVIVOR, READ_PATH)[0] == 200, 20)
    repeated_response = cluster.send_http(SURVIVOR, WRITE_PATH, {"amount": 5}, key="payment")
    status, _ = cluster.send_http(SURVIVOR, READ_PATH, token=token)
    has_bug = status != 401 or repeated_response != response
    return has_bug, f"the revoked token got {status=}; {response=}, {repeated_response=}"


run_reproduction(reproduce)
