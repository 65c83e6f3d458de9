# test: fail
# known issue: Lost data and wrong answers
# trigger: The control group has been forced before, and is forced again. Its paused voters resume while the survivor is
#   unreachable
# effect: Their [stale map replaces the survivor's](journal/bugs/paused-control-reissues-map.md) on other nodes, and
#   they confirm writes that are then lost.
# avoid: Stop their processes before you force the shard.
"""Paused voters must not serve, or replace the cluster map, once they reach a node whose map follows a forced recovery.

The control group and the shard were forced in an earlier incident, and are healthy again. Two of their voters are then
paused. The third is forced, creates a token, confirms writes and is paused. The two resume beside a fourth node, which has
the survivor's map. With `--control` there is no earlier incident.
"""

import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

PATH = "/v1/components/counter/call/increment"
CONTACT_DURATION_S = 12


def reproduce() -> tuple[bool, str]:
    cluster = Cluster(4)
    cluster.deploy_component("counter", COUNTER_V1)

    def force_shards(lost_nodes: list[int], placements: list[list[int]]) -> None:
        for shard, nodes in enumerate(placements):
            if len(remaining_nodes := set(nodes) - set(lost_nodes)) == 1:
                command = ("cluster", "force-recover", shard, *remaining_nodes, "--accept-data-loss")
                assert wait_until(lambda command=command: cluster.run_command(*command).exit_code == 0, 90, 1)

    def list_placements() -> list[list[int]]:
        return [shard["replicas"] for shard in cluster.get_status()["shards"]]

    time.sleep(3)  # Each node stores the cluster map.
    if not IS_CONTROL:
        placements = list_placements()
        for node in (lost_nodes := placements[0][1:]):
            cluster.stop_node(node)
        force_shards(lost_nodes, placements)
        for node in lost_nodes:
            cluster.wipe_node(node)
            cluster.start_node(node)
        assert cluster.wait_until_healthy(120)
        time.sleep(3)
    placements, leader = list_placements(), cluster.get_shard_status(0)["leader"]
    survivor = next(node for node in placements[0] if node != leader)
    old_voters = [node for node in placements[0] if node != survivor]
    (bystander,) = set(cluster.nodes) - set(placements[0])
    for node in old_voters:
        cluster.pause_node(node)
    force_shards(old_voters, placements)
    token = cluster.query_json("token", "create", "later", "--operator")["token"]

    def is_token_refused() -> bool:
        return cluster.send_http(bystander, "/v1/absent", token=token, method="GET")[0] == 401

    totals = [cluster.call_method("counter", "increment", amount=1) for _ in range(5)]
    assert wait_until(lambda: not is_token_refused(), 30)
    cluster.pause_node(survivor)
    for node in old_voters:
        cluster.resume_node(node)
    has_lost_token = wait_until(is_token_refused, CONTACT_DURATION_S)
    status, body = cluster.send_http(old_voters[0], PATH, {"amount": 1})
    totals += [body["result"]] if status == 200 else []
    return has_lost_token or len(set(totals)) < len(totals), f"{has_lost_token=}, increments returned {totals=}"


run_reproduction(reproduce)
