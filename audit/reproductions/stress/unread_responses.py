# test: pass
"""A node keeps at most 128 MiB of unread responses, and half of that for one token.

A gRPC client with a client token stops reading its four streams, as a stuck consumer does, and keeps fetching a stored
rejection whose trap message has 4 KiB. With --control the client reads its responses.
"""

import queue
import threading
import time

import grpc
from harness import CLIENT_PORT, IS_CONTROL, Cluster, Stream, build_module, exit_with_verdict
from vatwork.v1 import gateway_pb2

MAX_GROWTH_MIB = 512
STREAM_COUNT = 4


def open_stream(cluster, token):
    credentials = grpc.ssl_channel_credentials((cluster.directory / "ca.pem").read_bytes())
    options = [
        ("grpc.ssl_target_name_override", "vatwork"),
        ("grpc.max_receive_message_length", -1),
        ("grpc.enable_http_proxy", 0),
        ("grpc.use_local_subchannel_pool", 1),
        ("grpc.http2.bdp_probe", 0),
    ]
    channel, frames = grpc.secure_channel(f"{cluster.subnet}.1:{CLIENT_PORT}", credentials, options), queue.Queue()
    exchange = channel.stream_stream("/vatwork.v1.Gateway/Exchange")
    call = exchange(iter(frames.get, None), metadata=[("authorization", f"Bearer {token}")])

    def read_responses():
        try:
            for _ in call:
                pass
        except grpc.RpcError:
            pass

    if IS_CONTROL:
        threading.Thread(target=read_responses, daemon=True).start()
    return channel, call, frames


def prepare_client(cluster):
    token = cluster.run_command("token", "create", "client", "--root", "probe").stdout.strip()
    stream = Stream(cluster, token)
    options = {"shard": 1, "key": "k", "idle_timeout_s": 600, "process": 7}
    opened = stream.exchange_request(open_session=options).session_opened
    session = {"session": opened.session, "key_deadline": opened.key_deadline}
    root = stream.exchange_request(session={**session, "import_name": "probe"}).imported
    call = {"target": root, "method": "raise_panic", "arguments": {"body": b"\xa1\x64text\x79\x10\x00" + b"x" * 4096}}
    response = stream.exchange_request(session={**session, "submit": {"id": {"key": "k"}, "call": call}})
    print(f"message_bytes={len(response.rejected.reason.trapped)}")
    return token, [{"session": {**session, "fetch": {"key": "k"}}}] * 400, 800


def run_scenario():
    module = build_module("limit_probe.rs")
    with Cluster(1, 1) as cluster:
        cluster.run_json("deploy", "probe", module, "--shard", 1)
        token, requests, frame_count = prepare_client(cluster)
        frame = gateway_pb2.ClientFrame(requests=requests).SerializeToString()
        initial_mib = cluster.measure_rss_mib()[0]
        streams = [open_stream(cluster, token) for _ in range(STREAM_COUNT)]
        for index in range(frame_count):
            streams[index % STREAM_COUNT][2].put(frame)
            time.sleep(0.03)
        time.sleep(2)
        growth_mib = cluster.peak_rss_mib - initial_mib
        return growth_mib > MAX_GROWTH_MIB, f"the node grew from rss_mib={initial_mib} to {cluster.peak_rss_mib}"


exit_with_verdict(run_scenario)
