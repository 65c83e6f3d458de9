# test: fail
# known issue: Lost data and wrong answers
# trigger: `replace-shards` replaces a moved component's host or home
# effect: A stored key runs again, and a repeated `deploy` starts a second component.
# avoid: Do not repeat calls or deployments from before the replacement.
"""Repeating an interrupted `deploy` must leave one component, also after `replace-shards` of its home.

`deploy` is killed during the component's start, which commits. The component then moves from its home, shard 2, to
shard 1, and shard 2 is replaced. In the control shard 2 is not lost.
"""

import json
import signal
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module(), Cluster(6, shard_count=2)
    cluster.deploy_component("registry", module, 1)
    cluster.deploy_component("sender", module, 2)
    arguments = json.dumps({"registry": refer_to("registry"), "iteration_count": 80_000_000})
    command = ["deploy", "escrow", module, arguments, "--label", "role=escrow", "--shard", 2]
    process = cluster.start_command(*command)
    # The command is stopped during each check, so that it cannot bind the name meanwhile.
    for _ in range(2000):
        process.send_signal(signal.SIGCONT)
        time.sleep(0.002)
        process.send_signal(signal.SIGSTOP)
        if cluster.query_json("list", "--label", "role=escrow"):
            break
    process.kill()
    assert wait_until(lambda: cluster.get_events("registry"), 20)
    (row,) = cluster.query_json("list", "--label", "role=escrow")
    assert not row["name"], "missed trigger: the command has bound the name"
    cluster.query_json("move", row["component"], "--shard", 1, "--max-pause", "5s")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.replace_shard(2, "sender", "registry")
    repetition = cluster.run_command(*command, "--json")
    time.sleep(2)
    components = [(row["component"], row["name"]) for row in cluster.query_json("list", "--label", "role=escrow")]
    start_count = cluster.get_events("registry").count("started")
    return start_count != 1, f"{start_count=} {components=} repetition={repetition.stdout or repetition.stderr}"


run_reproduction(reproduce)
