# test: fail
# known issue: Lost data and wrong answers
# trigger: `--canary` exceeds the number of components, or the selected ones end during a soak
# effect: The soak and the promotion are skipped, and the tag moves early.
# avoid: Give `--canary` as a percentage, and watch the tag.
"""With `--canary` above the number of components, a rollout has no soak and no promotion, and moves its tag at once.

Every `withdraw` of the new version traps. The tag has 4 accounts, which each get a call every 2 s. The control has
`--canary 4` instead of 5.
"""

import threading
import time

from harness import (
    IS_CONTROL,
    Cluster,
    build_release,
    cleanups,
    deploy_accounts,
    get_releases,
    get_rollout,
    run_reproduction,
    start_release,
)


def reproduce():
    cluster = Cluster(3, shard_count=2)
    cluster.query_json("tag", "set", "account", build_release(1))
    old_module = cluster.query_json("tag", "list")["account"]
    names = deploy_accounts(cluster, [f"account-{index}" for index in range(4)])
    cluster.query_json("upload", build_release(3))
    stop_event = threading.Event()

    def send_calls():
        while not stop_event.wait(2):
            for name in names:
                cluster.send_http(1, f"/v1/components/{name}/call/withdraw", {"amount": 1})

    threading.Thread(target=send_calls, daemon=True).start()
    cleanups.callback(stop_event.set)
    start_s = time.monotonic()
    flags = ("--canary", 4 if IS_CONTROL else 5, "--soak", "10min", "--manual-promotion", "--rollback-on-halt")
    result = start_release(cluster, 3, *flags)
    duration_s = time.monotonic() - start_s
    time.sleep(5)
    has_moved = cluster.query_json("tag", "list")["account"] != old_module
    return has_moved, (
        f"exit_code={result.exit_code} after {duration_s:.1f} s, state={get_rollout(cluster, 1)['state']}, "
        f"has_moved={has_moved}, releases={get_releases(cluster, names)}"
    )


run_reproduction(reproduce)
