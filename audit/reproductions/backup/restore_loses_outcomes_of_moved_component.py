# test: fail
# known issue: Lost data and wrong answers
# trigger: A token rotation or a restore follows a move, or a keyed call's session is closed
# effect: The outcome of a call that ran answers 404.
# avoid: Ask the component whether the call ran.
"""After a restore, a new deployment of a name loses the stored outcomes of the keys that its moved predecessor served.

The component moves, serves a keyed HTTP call, and is backed up and restored. Its name is then deployed again.
`--control` omits the move. `--no-restore` omits the restore. `--rotate-token` rotates the client's token instead.
"""

import sys
import time

from harness import COMPONENTS, IS_CONTROL, Cluster, log_event, run_reproduction

MODULE = COMPONENTS / "counter_v1.wasm"
CALL_PATH, RESULT_PATH = "/v1/components/counter/call/increment", "/v1/components/counter/results/payment-1"


def check_outcomes():
    cluster = Cluster()
    component = cluster.query_json("deploy", "counter", MODULE, "--shard", 1)["component"]
    created = cluster.query_json("token", "create", "web", "--root", "counter")
    token = created["token"]
    if not IS_CONTROL:
        cluster.query_json("move", "counter", "--shard", 2)
    first = cluster.send_http(CALL_PATH, {"amount": 5}, key="payment-1", token=token)
    assert first == (200, {"result": 5}), first
    if "--rotate-token" in sys.argv:
        token = cluster.query_json("token", "create", "web", "--root", "counter", "--replaces", created["id"])["token"]
        cluster.query_json("token", "revoke", created["id"])
        time.sleep(2)
    elif "--no-restore" not in sys.argv:
        archive = cluster.root / "archive"
        cluster.query_json("backup", archive)
        cluster.stop_nodes()
        cluster = Cluster()
        cluster.query_json("restore", archive, "--keep-tokens")
        time.sleep(2)
    cluster.query_json("terminate", "counter")
    cluster.query_json("deploy", "counter", MODULE, "--replaces", component)
    results = [cluster.send_http(RESULT_PATH, token=token, method="GET", node=node) for node in cluster.nodes]
    repeat = cluster.send_http(CALL_PATH, {"amount": 5}, key="payment-1", token=token)
    log_event(f"results={results}")
    log_event(f"repeat={repeat}")
    kind = repeat[1].get("error", {}).get("kind")
    is_held = all(result == first for result in results) and kind == "key_of_predecessor"
    return is_held, f"GET results/payment-1 returned {results[0]}, expected {first}; the repeat got kind={kind}"


run_reproduction(check_outcomes)
