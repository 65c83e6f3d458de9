# test: pass
"""A gRPC client imports a name while its earlier `release` is unanswered. The imported name must be usable.

The release is in a node that pauses. The control waits for its answer before the import, as docs/grpc.md requires.
"""

import time

import cbor2
from support import COUNTER_V1, IS_CONTROL, Cluster, RawStream, run_reproduction


def reproduce():
    cluster = Cluster()
    cluster.deploy_component("counter", COUNTER_V1)
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    follower = next(node for node in cluster.nodes if node not in leaders)
    stream, delayed_stream = RawStream(cluster, leaders[1]), RawStream(cluster, follower)
    opened = stream.perform_request(open_session={"shard": 1, "key": "raw", "idle_timeout_s": 600, "process": 7})

    def create_request(**operation):
        return {"session": {"session": opened.session_opened.session, "process": 7, **operation}}

    def create_call(sequence, target, method, **arguments):
        call = {"target": target, "method": method, "arguments": {"body": cbor2.dumps(arguments)}}
        return create_request(submit={"id": {"sequence": sequence}, "call": call})

    counter = delayed_stream.perform_request(**create_request(import_name="counter")).imported
    release = create_request(submit={"id": {"sequence": 1}, "release": {"names": [counter]}})
    cluster.pause_node(follower)
    time.sleep(0.1)
    delayed_stream.send_requests(release)
    if IS_CONTROL:
        stream.perform_request(**release)
    counter = stream.perform_request(**create_request(import_name="counter")).imported
    cluster.resume_node(follower)
    time.sleep(2)
    assert stream.perform_request(**release).HasField("done")
    response = stream.perform_request(**create_call(2, counter, "get"))
    return not response.HasField("fulfilled"), f"a call to the name that was imported after the release: {response}"


run_reproduction(reproduce)
