# test: pass requires=release-0.1
"""0.1 code that retries on `get_upgrade()` is rebuilt unchanged. One upgrade must not cause endless retries."""

import time

from support import build_module, refer_to, run_reproduction, start_old_cluster

from audit.builds import CommandError


def reproduce():
    previous = build_module("retrier", uses_previous_sdk=True)
    build_module("positions")  # Shows that the toolchain works, so that the next failure is a refusal.
    try:
        rebuilt = build_module("retrier")
    except CommandError:
        return False, "the unchanged source no longer compiles"
    cluster = start_old_cluster()
    for name in ("hub", "relay", "waiter"):
        cluster.deploy_component(name, previous)
    cluster.convert_with_old_modules()
    for name in ("hub", "relay", "waiter"):
        cluster.rebuild_component(name, rebuilt)
    cluster.call_method("relay", "subscribe_to_hub", hub=refer_to("hub"))
    cluster.call_method("waiter", "request_price", relay=refer_to("relay"))
    cluster.query_json("upgrade", "hub", rebuilt, "--restart")
    attempt_counts = []
    for _ in range(3):
        time.sleep(4)
        attempt_counts.append(cluster.call_method("waiter", "get_attempt_count"))
    return attempt_counts[
        -1
    ] > 3, f"attempts 4, 8 and 12 s after one upgrade: {attempt_counts} (the component stops at 20,000)"


run_reproduction(reproduce)
