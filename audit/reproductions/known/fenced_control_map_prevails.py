# test: pass
# test: pass --wipe
"""A fenced survivor of the control group must not impose its cluster map on the history that serves.

Two of three nodes are down. Both shards are forced on node 1, which then changes its map 30 times and is stopped, as
the manual requires. Both are then forced on node 2, and node 3 rejoins with an empty disk. Node 1 returns and is fenced.
A token is then revoked, and another created. With `--control` node 1 does not change its map.
With `--wipe` the fenced node is wiped before the revocation, which is the manual's remedy.
"""

import signal
import sys
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

PATH = "/v1/components/counter/call/increment"
MAP_CHANGE_COUNT = 30


def reproduce() -> tuple[bool, str]:
    cluster = Cluster(3)
    cluster.deploy_component("counter", COUNTER_V1)

    def force_shards(node: int) -> None:
        for shard in (0, 1):
            command = ("cluster", "force-recover", shard, node, "--accept-data-loss")
            assert wait_until(lambda command=command: cluster.run_command(*command).exit_code == 0, 60, 1)

    def create_token(label: str) -> dict:
        return cluster.query_json("token", "create", label, "--root", "counter")

    def get_statuses(token: dict) -> list[int]:
        return [cluster.send_http(node, PATH, {"amount": 1}, token=token["token"])[0] for node in (2, 3)]

    def count_fenced_replicas() -> int:
        return sum("is fenced" in warning for warning in (cluster.get_status() or {}).get("warnings", []))

    revoked_token = create_token("revoked")
    time.sleep(3)  # Each node stores the cluster map.
    for node in (2, 3):
        cluster.stop_node(node)
    force_shards(1)
    for index in range(0 if IS_CONTROL else MAP_CHANGE_COUNT):
        create_token(f"lost-{index}")
    cluster.stop_node(1, signal.SIGTERM)
    cluster.start_node(2)
    force_shards(2)
    cluster.wipe_node(3)
    cluster.start_node(3)
    earlier_token = create_token("earlier")
    assert wait_until(lambda: get_statuses(earlier_token) == [200, 200], 90)
    time.sleep(3)
    cluster.start_node(1)
    assert wait_until(lambda: count_fenced_replicas() == 2, 90, 1)
    if "--wipe" in sys.argv:
        cluster.stop_node(1)
        cluster.wipe_node(1)
        cluster.start_node(1)
        time.sleep(5)
    print(result := cluster.run_command("token", "revoke", revoked_token["id"], "--timeout", 60))
    later_token = create_token("later")
    time.sleep(10)
    cluster.print_status()
    statuses = {"earlier": get_statuses(earlier_token), "revoked": get_statuses(revoked_token)}
    statuses["later"] = get_statuses(later_token)
    is_correct = statuses == {"earlier": [200, 200], "revoked": [401, 401], "later": [200, 200]}
    return not is_correct, f"`token revoke` had exit_code={result.exit_code}, and the tokens got {statuses=}"


run_reproduction(reproduce)
