# test: pass
# test: race --isolated
# test: pass --isolated --long
# test: race --isolated --client
"""An escrow must see a contract's result before its proof, also through a follower in a fourth shard.

A relay answers the escrow's call with a hub's promise while the link between the relay's and the hub's shards is down.
The contract then resolves that promise and exits. The control lets the relay answer before the link fails.
With `--isolated`, the relay's shard cannot reach the escrow's either, for 2.5 s, or with `--long` for 5.5 s.
With `--client`, a client's session makes the hub's call.
"""

import sys
import time

import cbor2
from support import IS_CONTROL, Cluster, RawStream, build_module, refer_to, run_reproduction


def share_client_promise(cluster):
    stream = RawStream(cluster, 1)
    options = {"shard": 1, "key": "hub", "idle_timeout_s": 600, "process": 7}
    opened = stream.perform_request(open_session=options).session_opened

    def create_call(component, method, arguments, slots=(), kind="call"):
        target = stream.perform_request(session={"session": opened.session, "import_name": component}).imported
        value = {"body": cbor2.dumps(arguments), "slots": slots}
        call = {"target": target, "method": method, "arguments": value}
        submit = {"id": {"key": method}, kind: call}
        return {"session": {"session": opened.session, "key_deadline": opened.key_deadline, "submit": submit}}

    stream.send_requests(create_call("contract", "defer_answer", {}, kind="pipelined_call"))
    response = next(response for frame in stream.incoming for response in frame.responses)
    response = stream.perform_request(
        **create_call("relay", "store_result", {"result": {None: 0}}, [response.accepted.promise])
    )
    assert response.HasField("fulfilled"), response


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("trader"), Cluster(5, shard_count=4, replica_count=1, has_proxy=True)
    for shard, name in enumerate(("hub", "contract", "escrow", "relay"), 1):
        cluster.deploy_component(name, module, shard)
    if "--client" in sys.argv:
        share_client_promise(cluster)
    else:
        cluster.call_method("hub", "request_answer", source=refer_to("contract"), is_retried=False)
        cluster.call_method("hub", "share_result", receiver=refer_to("relay"))
    cluster.call_method("escrow", "monitor_peer", peer=refer_to("contract"))
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    assert len(set(leaders[1:])) == 4, leaders
    failed_directions = [(leaders[1], leaders[4]), (leaders[4], leaders[1])]
    if "--isolated" in sys.argv:
        failed_directions += [(leaders[3], leaders[4]), (leaders[4], leaders[3])]
        cluster.call_method("escrow", "request_answer", source=refer_to("relay"), is_retried=False)
        time.sleep(0.5)
        cluster.block_directions([] if IS_CONTROL else failed_directions)
        assert cluster.send_http(leaders[2], "/v1/components/relay/call/follow_result", {})[0] == 200
    else:
        cluster.block_directions([] if IS_CONTROL else failed_directions)
        cluster.call_method("escrow", "request_result", source=refer_to("relay"), is_retried=False)
    assert cluster.send_http(leaders[2], "/v1/components/escrow/call/watch_result", {})[0] == 200
    time.sleep(0.5)
    cluster.block_directions(failed_directions)
    is_short, exit_s = "--isolated" in sys.argv and "--long" not in sys.argv, time.monotonic()
    assert cluster.send_http(leaders[2], "/v1/components/contract/call/resolve_and_exit", {})[0] == 200
    time.sleep(2 if is_short else 5)
    assert not is_short or time.monotonic() < exit_s + 2.3, "missed trigger: the outage was longer than intended"
    events = cluster.reconnect_and_get_events("escrow", 2)
    return events != ["result", "proof"], f"{events=}"


run_reproduction(reproduce)
