# test: fail
# known issue: Hangs and crashes
# trigger: Dozens of moves into one shard are requested at once, over links with a delay of 50 ms
# effect: The later ones [time out](journal/bugs/concurrent-moves-time-out.md), and blame the healthy destination.
#   Their components keep running.
# avoid: Request four moves at a time, or repeat those that failed.
"""Concurrent moves of idle components between two healthy shards must succeed. The control requests four at a time."""

from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, build_module, run_reproduction

COMPONENT_COUNT, LINK_DELAY_S = 100, 0.05


def reproduce():
    module, cluster = build_module("shared_tick"), Cluster(3, shard_count=3, has_proxy=True)
    names = [f"market{index}" for index in range(COMPONENT_COUNT)]
    for name in names:
        cluster.deploy_component(name, module)
    cluster.set_link_delay(LINK_DELAY_S)

    def move_component(name):
        body = {"shard": 2, "max_pause_ms": 5000}
        return cluster.send_http(1, f"/v1/components/{name}/move", body, timeout_s=40)

    with ThreadPoolExecutor(4 if IS_CONTROL else COMPONENT_COUNT) as executor:
        failures = [body for status, body in executor.map(move_component, names) if status != 200]
    assert all("timed out" in str(body) for body in failures), f"unexpected errors: {failures[:3]}"
    return bool(failures), f"failure_count={len(failures)} {failures[:1]}"


run_reproduction(reproduce)
