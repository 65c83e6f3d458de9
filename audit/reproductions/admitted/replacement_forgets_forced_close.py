# test: fail
# known issue: Hangs and crashes
# trigger: `replace-shards` replaces a shard that stores sessions
# effect: Keyed calls to a moved component need its home again, and a delayed open undoes `session close`.
# avoid: Repeat `session close` afterwards.
"""An HTTP open that waits in a paused node must not undo a later `session close`, also across `replace-shards`.

The caller repeats the open through another node, and an operator closes that session. Its shard is replaced before the
paused node resumes. In the control the node is paused for 50 s, and the shard is not lost.
"""

import http.client
import json
import ssl
import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction

from audit.cluster import CLIENT_PORT


def reproduce():
    module, cluster = build_module(), Cluster(11, shard_count=2)
    for name, shard in (("registry", 1), ("sender", 2)):
        cluster.deploy_component(name, module, shard)
    gateway = max(set(cluster.nodes).difference(*(status["replicas"] for status in cluster.list_shards())))
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    connection = http.client.HTTPSConnection(cluster.get_host(gateway), CLIENT_PORT, context=context, timeout=60)
    headers, body = {"Authorization": f"Bearer {cluster.token}"}, {"component": "sender"}
    connection.request("GET", "/v1/components/sender/generation", headers=headers)
    connection.getresponse().read()
    cluster.pause_node(gateway)
    connection.request("POST", "/v1/sessions", json.dumps(body), {**headers, "Idempotency-Key": "desk"})
    time.sleep(1)
    session = cluster.send_http("sessions", body, key="desk")[1]["session"]
    root = cluster.send_http(f"sessions/{session}/import/sender")[1]["result"]["$ref"]
    assert cluster.send_http(f"sessions/{session}/references/{root}/call/get_price", key="invoice-17")[0] == 200
    cluster.query_json("session", "close", session)
    time.sleep(2)
    if IS_CONTROL:
        time.sleep(50)
    else:
        cluster.replace_shard(2, "sender", "registry")
    cluster.resume_node(gateway)
    try:
        response = connection.getresponse()
        answer = (response.status, response.read()[:200])
    except (OSError, http.client.HTTPException) as error:
        answer = (0, repr(error))
    return 200 <= answer[0] < 300, f"closed {session=}; the delayed open got {answer}"


run_reproduction(reproduce)
