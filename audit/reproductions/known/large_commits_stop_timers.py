# test: pass
# measures latency
"""A timer must keep running while its shard's leader commits other components' large deliveries.

Each delivery holds the thread for over 0.5 s. With --control each has a tenth of the messages.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction

DELAY_S = 3
SENDERS = [f"sender-{index}" for index in range(16)]


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("long_chain"), Cluster(1, replica_count=1)
    for name in ("bystander", "receiver", *SENDERS):
        cluster.deploy_component(name, module)
    cluster.query_json("suspend", "receiver")
    for sender in SENDERS:
        cluster.call_method(sender, "extend_chain", target=refer_to("receiver"), length=60)
    start_time, commit_count = time.monotonic(), 0
    process = cluster.start_command("call", "bystander", "wait_for_timer", f'{{"delay_ms": {DELAY_S * 1000}}}')
    time.sleep(0.2)
    while process.poll() is None and commit_count < len(SENDERS):
        cluster.call_method(SENDERS[commit_count], "send_numbers", count=6000 if IS_CONTROL else 60_000)
        commit_count += 1
    assert process.wait() == 0, process.stdout.read()
    timer_s = time.monotonic() - start_time
    return timer_s > 3 * DELAY_S, f"a timer with {DELAY_S=} took {timer_s=:.1f}, beside {commit_count=}"


run_reproduction(reproduce)
