# test: pass
# test: pass --delay
"""A client token must not change state after `DELETE /v1/tokens/ID` has answered 200.

The nodes of the component's shard are cut off from the other four. With `--majority` the control group's three nodes are
cut off instead. With `--delay` there is no partition, and each link has a delay of 50 ms. The control revokes with
`vatwork token revoke`, and passes if no later call commits or the command has warned of it.
"""

import http.client
import sys
import time

from harness import EVENT_SOURCE, IS_CONTROL, Cluster, HttpClient, run_reproduction


def reproduce():
    cluster = Cluster(7, ("--extra-control-voters", "false"), shard_count=7, has_proxy=True)
    control, *shards = cluster.list_shards()
    shard = min(shards, key=lambda entry: len({*entry["replicas"]} & {*control["replicas"]}))
    print("control:", control["leader"], control["replicas"], "shard:", shard["leader"], shard["replicas"])
    cluster.deploy_component("source", EVENT_SOURCE, shard["shard"])
    token = cluster.create_token("stolen", "--root", "source")[0]
    client = HttpClient(cluster, shard["leader"], token["token"])
    assert client.call_method("source", "append_events", count=1)[0] == 200

    if "--delay" in sys.argv:
        cluster.set_link_delay(0.05)
    elif "--majority" in sys.argv:
        cluster.partition_nodes(control["replicas"])
    else:
        cluster.partition_nodes([node for node in shard["replicas"] if node not in control["replicas"]])
    time.sleep(0.5)
    has_warning = False
    if IS_CONTROL:
        result = cluster.run_command("token", "revoke", token["id"])
        assert result.exit_code == 0, result
        print(result.stdout, result.stderr)
        has_warning = "may accept the token until" in result.stderr
    else:
        response = cluster.send_http(control["leader"], f"/v1/tokens/{token['id']}", method="DELETE", timeout_s=90)
        has_warning = "--majority" in sys.argv and response[0] == 503 and "may accept it" in str(response)
        assert response[0] == 200 or has_warning, response
        print("response:", response)

    revocation_time, accepted_count, last_start_s = time.monotonic(), 0, 0
    while (start_s := time.monotonic() - revocation_time) < 60:
        try:
            status, body = client.call_method("source", "append_events", count=1)
        except (OSError, http.client.HTTPException) as error:
            status, body = 0, repr(error)
        if status != 200:
            print(f"after {start_s:.1f} s: status={status} {body}")
            break
        accepted_count, last_start_s = accepted_count + 1, start_s
        time.sleep(0.1)
    cluster.block_directions([])
    assert cluster.wait_until_healthy(60)
    committed_count = cluster.call_method("source", "append_events", count=0) - 1
    return committed_count and not has_warning, (
        f"committed_count={committed_count} calls began after the revocation's success, with has_warning={has_warning}; "
        f"accepted_count={accepted_count} got 200, the last after {last_start_s:.1f} s"
    )


run_reproduction(reproduce)
