# test: pass
"""A soak in which no canary had a delivery must not release the other components. The control calls them all."""

import time

from support import COUNTER_V1, COUNTER_V2, IS_CONTROL, Cluster, run_reproduction


def reproduce():
    cluster, names = Cluster(1), [f"counter{index}" for index in range(4)]
    for name in names:
        cluster.deploy_component(name, COUNTER_V1)
    start = cluster.start_command("rollout", "start", COUNTER_V2, "--from", COUNTER_V1, "--soak", "3s")
    deadline = time.monotonic() + 30
    while start.poll() is None and time.monotonic() < deadline:
        for name in names if IS_CONTROL else ():
            cluster.call_method(name, "get")
        time.sleep(0.2)
    start.kill()
    upgraded_count = sum(cluster.run_command("call", name, "reset").exit_code == 0 for name in names)
    return upgraded_count > 1 and not IS_CONTROL, f"{upgraded_count} of 4 were upgraded: {start.communicate()[0]!r}"


run_reproduction(reproduce)
