# test: pass
# test: pass --grant
# test: pass --restore
"""The same HTTP request with the same idempotency key must not run twice.

By default the name is deployed again in between. With `--restore`, the cluster is restored, and the application's
token (same label and grant) is created before the restore; the control creates it afterwards. With `--grant`, the
token is rotated to one with an added root.
"""

import sys

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction

PATH = "/v1/components/counter/call/increment"


def create_token(cluster, *flags):
    result = cluster.run_command("token", "create", "web", "--root", "counter", *flags)
    print(f"token create {flags}: exit_code={result.exit_code} {result.stderr}")
    return result.stdout.strip()


def reproduce():
    cluster = Cluster(1)
    cluster.deploy_component("counter", COUNTER_V1)
    token = create_token(cluster)
    assert cluster.send_http(1, PATH, {"amount": 5}, key="order-17", token=token) == (200, {"result": 5})
    if "--restore" in sys.argv:
        archive = cluster.scratch_directory / "archive"
        cluster.query_json("backup", archive)
        cluster.stop_node(1)
        cluster = Cluster(1)
        token = None if IS_CONTROL else create_token(cluster)
        print(restored := cluster.run_command("restore", archive))
        if restored.exit_code != 0 and "token" in restored.stderr:
            return False, f"the restore was refused: {restored.stderr}"
        token = token or create_token(cluster)
    elif "--grant" in sys.argv:
        tokens = cluster.query_json("token", "list")
        print(tokens)
        token_id = next(entry["id"] for entry in tokens if entry["label"] == "web")
        grant = [] if IS_CONTROL else ["--root", "orders"]
        token = create_token(cluster, *grant, "--replaces", token_id) or create_token(cluster, *grant)
        if not token:
            return False, "the rotation was refused"
    elif not IS_CONTROL:
        cluster.query_json("terminate", "counter")
        cluster.deploy_component("counter", COUNTER_V1)
    previous_total = cluster.call_method("counter", "get")
    response = cluster.send_http(1, PATH, {"amount": 5}, key="order-17", token=token)
    increase = cluster.call_method("counter", "get") - previous_total
    return increase, f"the repeat got {response} and added {increase}"


run_reproduction(reproduce)
