# test: fail
# known issue: Hangs and crashes
# trigger: A moving component has a message in a promise's long shared queue, or keeps replacing a collection in a
#   saturated shard
# effect: The move stalls its shard for 3 to 8 s, or always aborts.
# avoid: Pin the component, or suspend it for the move.
"""The move of a tiny component must not stall its shard because neighbours have sent to the same promise.

Each of 200 neighbours queues 1,000 small orders, well within its credit, at a market that has not opened. The moved
component's only order is the second in the queue. In the control it is the first.
"""

import argparse
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import Cluster, build_module, refer_to, run_reproduction, wait_until

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--sender-count", type=int, default=200)
parser.add_argument("--order-count", type=int, default=1000)
parser.add_argument("--byte-count", type=int, default=500)
options = parser.parse_args()
# The isolation bound excuses a large commit for this long, and it is the default of `--max-pause`.
MAX_STALL_S = 0.25


def reproduce():
    module, cluster = build_module("shared_queue"), Cluster(3, shard_count=2)
    call, senders = cluster.call_method, [f"sender{index}" for index in range(options.sender_count)]
    cluster.deploy_component("market", module, 2)
    cluster.deploy_component("bystander", module, 1)

    def deploy_sender(name):
        cluster.deploy_component(name, module, 1)
        call("market", "share_target", sender=refer_to(name))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(deploy_sender, ["mover", *senders]))
    for name in ["mover", senders[0]] if options.control else [senders[0], "mover"]:
        call(name, "send_orders", count=1, byte_count=8)
    for name in senders:
        call(name, "send_orders", count=options.order_count, byte_count=options.byte_count)
    time.sleep(5)

    bystander = cluster.connect_client().open_session(shard=1, sheds_load=False).import_name("bystander")
    latencies_s, is_done = [], threading.Event()

    def call_bystander():
        while not is_done.wait(0.005):
            start_s = time.monotonic()
            bystander.call("get_received_count")
            latencies_s.append(time.monotonic() - start_s)

    estimate_ms = cluster.query_json("inspect", "mover")["summary"]["estimated_pause_ms"]
    term = cluster.get_shard_status(1)
    with ThreadPoolExecutor() as pool:
        future = pool.submit(call_bystander)
        time.sleep(2)
        quiet_s = max(latencies_s)
        result = cluster.run_command("move", "mover", "--shard", 2, "--json")
        time.sleep(3)
        is_done.set()
        future.result()
    print(
        term["leader"], cluster.get_shard_status(1)["leader"], result.stdout, result.stderr, cluster.measure_rss_mib()
    )
    assert quiet_s < MAX_STALL_S, f"the machine is too busy: {quiet_s=}"
    call("market", "open_market")
    expected_count = 2 + options.sender_count * options.order_count
    assert wait_until(lambda: call("market", "get_received_count") == expected_count, 120, 1), "orders are missing"
    pause_ms = result.parse_json()["pause_us"] // 1000
    summary = f"{estimate_ms=} {pause_ms=}; a bystander's call took {max(latencies_s):.2f} s, and {quiet_s:.2f} s before the move"
    return max(latencies_s) > 2 * MAX_STALL_S, summary


run_reproduction(reproduce)
