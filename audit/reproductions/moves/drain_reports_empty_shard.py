# test: fail
# known issue: Lost data and wrong answers
# trigger: A move is in progress during `drain-shard`, or carries a closed session's dead letters
# effect: The shard is reported as empty and then receives a component. The client's quota is reset.
# avoid: Repeat the drain after moves have ended.
"""A shard that `drain-shard` has reported as empty must not receive a component afterwards.

A move to the shard is accepted before the drain, and waits about 3 s for a paused shard that references the component.
The control drains after that move has ended.
"""

import time

from support import IS_CONTROL, build_module, get_host, refer_to, run_reproduction, start_separate_shards

PAUSE_S = 4.5


def reproduce():
    module = build_module()
    cluster, referencing_shard, node, (source, destination, _) = start_separate_shards()
    cluster.deploy_component("account", module, source)
    cluster.deploy_component("trader", module, referencing_shard)
    cluster.call_method("trader", "set_peer", peer=refer_to("account"))
    # Stores the module in the destination, so that the offer is accepted at once.
    cluster.deploy_component("neighbour", module, destination)
    time.sleep(2)

    cluster.pause_node(node)
    resume_time = time.monotonic() + PAUSE_S
    move = cluster.start_command("move", "account", "--shard", destination, "--max-pause", "5s")
    time.sleep(0.15)
    if IS_CONTROL:
        time.sleep(3)
        cluster.resume_node(node)
        move.wait()
    drain = cluster.run_command("cluster", "drain-shard", destination)
    assert drain.exit_code == 0, drain.stderr
    assert IS_CONTROL or time.monotonic() < resume_time, "the drain outlasted the move's hold"
    cluster.resume_node(node)
    assert move.wait() == 0, move.stdout.read()
    host = get_host(cluster, "account")
    return host == destination, f"the drain printed {drain.stdout.strip()!r}; afterwards the account has {host=}"


run_reproduction(reproduce)
