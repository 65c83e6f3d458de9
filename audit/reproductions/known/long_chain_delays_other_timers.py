# test: fail
# known issue: Hangs and crashes
# trigger: A component sends thousands of messages to a chain of 20,000 promises
# effect: Other components' timers in that shard [wait for over 20 s](journal/bugs/long-chain-holds-timers.md).
# avoid: Send to the chain's last promise, or to its value.
# measures latency
"""A component's messages to its own chain of promises must not hold the timer of an unrelated component.

With --control the chain has 60 promises.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction

MAX_DELAY_S = 4


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("long_chain"), Cluster(3)
    for name in ("sender", "bystander"):
        cluster.deploy_component(name, module)
    cluster.call_method("sender", "extend_chain", target=refer_to("sender"), length=60 if IS_CONTROL else 20_000)
    cluster.start_command("call", "sender", "send_numbers", '{"count": 2000}')
    time.sleep(1)
    start_time = time.monotonic()
    cluster.call_method("bystander", "get_numbers")
    call_s = time.monotonic() - start_time
    result = cluster.run_command("call", "bystander", "wait_for_timer", '{"delay_ms": 100}', "--timeout", 20)
    timer_s = time.monotonic() - start_time - call_s
    assert result.exit_code == 0 or timer_s > MAX_DELAY_S, result
    return timer_s > MAX_DELAY_S, f"{call_s=:.2f}; a timer of 100 ms took {timer_s=:.1f}, {result.exit_code=}"


run_reproduction(reproduce)
