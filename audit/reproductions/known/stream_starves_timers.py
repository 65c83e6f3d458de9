# test: pass
"""Later messages cannot starve due timers.

A component has 2,000 timers with one deadline, while four components of another shard send it one-way messages as fast
as flow control permits. In the control those streams go to a neighbour in the same shard.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction

TIMER_COUNT = 2000
DELAY_S = 3
FEEDS = [f"feed{index}" for index in range(4)]
MAX_LATENESS_S = 10


def reproduce():
    module, cluster = build_module("poller"), Cluster(shard_count=2)
    for name, shard in {**dict.fromkeys(FEEDS, 1), "book": 2, "neighbour": 2}.items():
        cluster.deploy_component(name, module, shard)
    cluster.call_method("book", "set_deadlines", timer_count=TIMER_COUNT, delay_ms=DELAY_S * 1000)
    deadline = time.monotonic() + DELAY_S + MAX_LATENESS_S
    target = refer_to("neighbour" if IS_CONTROL else "book")
    for feed in FEEDS:
        cluster.call_method(feed, "start_stream", target=target, duration_ms=(DELAY_S + MAX_LATENESS_S + 5) * 1000)
    timeout_count = 0
    while timeout_count < TIMER_COUNT and time.monotonic() < deadline:
        time.sleep(1)
        timeout_count, message_count, lateness_ms = cluster.call_method("book", "get_progress")
        print(f"timeout_count={timeout_count} message_count={message_count} lateness_ms={lateness_ms}")
    return timeout_count < TIMER_COUNT, (
        f"{timeout_count} of {TIMER_COUNT} timers ran, the last with lateness_ms={lateness_ms}; "
        f"message_count={message_count}"
    )


run_reproduction(reproduce)
