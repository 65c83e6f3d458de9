# test: manual --after-eviction
# test: fail
# test: fail --move
# known issue: Hangs and crashes
# trigger: A shard is unavailable that a component has left, and where it served an HTTP call in the
#   4 minutes before the outage
# effect: The component's [ordered timers wait, and it cannot move](journal/design/following-moves.md#an-unavailable-former-host).
# avoid: Pin the component before its first such call.
"""The outage of a former host must not stop an ordered timer, or with `--move` a move.

The home and the host stay available. The control makes no HTTP call in the former host.
With `--after-eviction`, only the key's session remains there, which must stop nothing.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until

TIMEOUT_S = 10
# A former host without a reference leaves the component's reference tree within about 12 s.
TREE_IDLE_S = 20
# A node evicts an idle target within this time.
EVICTION_S = 240


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("observer"), Cluster(3, shard_count=3, replica_count=1)
    nodes = [shard["leader"] for shard in cluster.get_status()["shards"]]
    former_host = next(shard for shard in (1, 2, 3) if nodes[shard] != nodes[0])
    home, host = (shard for shard in (1, 2, 3) if nodes[shard] != nodes[former_host])

    def move_escrow(shard):
        return cluster.run_command("move", "escrow", "--shard", shard, "--max-pause", "5s", "--timeout", TIMEOUT_S)

    def has_timer_run():
        return "timeout" in cluster.call_method("escrow", "get_events")

    cluster.deploy_component("escrow", module, home)
    assert move_escrow(former_host).exit_code == 0
    if not IS_CONTROL:
        status, body = cluster.send_http(nodes[0], "/v1/components/escrow/call/get_events", key="key-1")
        assert status == 200, f"{status=} {body=}"
    assert move_escrow(host).exit_code == 0
    time.sleep(TREE_IDLE_S + EVICTION_S * ("--after-eviction" in sys.argv))
    cluster.stop_node(nodes[former_host])

    if "--move" in sys.argv:
        result = move_escrow(home)
        assert result.exit_code == 0 or f"shard={former_host}" in result.stderr, result.stderr
        return result.exit_code != 0, f"{former_host=} exit_code={result.exit_code} {result.stderr}"
    cluster.call_method("escrow", "set_deadline", delay_ms=1)
    has_run = wait_until(has_timer_run, TIMEOUT_S)
    wait = cluster.query_json("inspect", "escrow").get("wait")
    cluster.start_node(nodes[former_host])
    assert wait_until(has_timer_run, 60), "the timer did not run after the outage"
    return not has_run, f"{former_host=} {has_run=} {wait=}"


run_reproduction(reproduce)
