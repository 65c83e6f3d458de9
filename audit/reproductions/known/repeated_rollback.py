# test: race
# test: race --upgrade
"""`rollback` (or with `--upgrade`, `upgrade`) times out, and the operator repeats it. It must take effect once.

The followers are paused for the command's timeout, after a delay that is adjusted until the request is in flight.
The control adds `--expected-incarnation`.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    first, second = build_module("positions"), build_module("positions", "v2")
    cluster, is_upgrade = Cluster(), "--upgrade" in sys.argv
    leader = cluster.get_shard_status(1)["leader"]
    followers = [node for node in cluster.nodes if node != leader]
    delay_s = 0.02
    for index in range(30):
        name = f"book{index}"
        cluster.deploy_component(name, first)
        if not is_upgrade:
            cluster.query_json("upgrade", name, second)
        command = ["upgrade", name, second] if is_upgrade else ["rollback", name]
        command += ["--expected-incarnation", 1 if is_upgrade else 2] if IS_CONTROL else []
        process = cluster.start_command(*command, "--timeout", 1)
        time.sleep(delay_s)
        for node in followers:
            cluster.pause_node(node)
        output = process.communicate()[0]
        for node in followers:
            cluster.resume_node(node)
        assert cluster.wait_until_healthy(60)
        time.sleep(1)
        expected_version = 2 if is_upgrade else 1
        if process.returncode != 0 and cluster.call_method(name, "get_version") == expected_version:
            break
        delay_s *= 0.8 if process.returncode == 0 else 1.15
    else:
        raise RuntimeError("missed trigger: no timeout occurred after the request was sent")
    repeated = cluster.run_command(*command)
    version, fee_count = cluster.call_method(name, "get_version"), cluster.call_method(name, "get_fee_count")
    return (version, fee_count) != (expected_version, 1), (
        f"first attempt: {output!r}; the repeat exited with {repeated.exit_code}; version={version} "
        f"(expected {expected_version}); the hook of version 2 ran {fee_count} times"
    )


run_reproduction(reproduce)
