# test: pass
# measures latency
"""A delivery without credit holds only the later events of its own sender.

One client sends 60 one-way HTTP messages to `relay`, which forwards 500 KB for each to a suspended component. Another
client, with another token and through another node, then calls a method of `relay` that sends nothing.
With --control the first client sends the same messages over gRPC, so they are held in a lane of their own.
"""

import json
import time

from harness import IS_CONTROL, Cluster, Stream, build_module, exit_with_verdict

MESSAGE_COUNT, BYTE_COUNT, TIMEOUT_S = 60, 500_000, 40


def run_scenario():
    module = build_module("relay.rs")
    with Cluster(3, 2) as cluster:
        for shard, name in enumerate(["relay", "archive"], 1):
            cluster.run_json("deploy", name, module, "--shard", shard)
        cluster.run_json("call", "relay", "set_target", json.dumps({"target": {"$ref": "root:archive"}}))
        cluster.run_json("suspend", "archive")
        sender, reader = [
            cluster.run_command("token", "create", label, "--root", "relay").stdout.strip() for label in "ab"
        ]
        time.sleep(1)
        stream = Stream(cluster, sender)
        session = stream.exchange_request(
            open_session={"shard": 1, "key": "k", "idle_timeout_s": 600, "process": 7}
        ).session_opened.session
        root = stream.exchange_request(session={"session": session, "import_name": "relay"}).imported
        for index in range(MESSAGE_COUNT):
            if IS_CONTROL:
                arguments = {"body": b"\xa1\x6abyte_count\x1a" + BYTE_COUNT.to_bytes(4, "big")}
                submit = {
                    "id": {"sequence": index + 1},
                    "send": {"target": root, "method": "forward_document", "arguments": arguments},
                }
                request = {"session": session, "process": 7, "submit": submit}
                assert stream.exchange_request(session=request).HasField("done")
            else:
                status, text = cluster.send_http(
                    "POST", "/v1/components/relay/send/forward_document", {"byte_count": BYTE_COUNT}, sender
                )
                assert status in (200, 429), text
        start_time = time.monotonic()
        status, _ = cluster.send_http(
            "POST", "/v1/components/relay/call/get_constant", token=reader, node=2, timeout_s=TIMEOUT_S
        )
        duration_s = time.monotonic() - start_time
        print(
            f"`vatwork call` had exit_code={cluster.run_command('call', 'relay', 'get_constant', '--timeout', 5).returncode}"
        )
        print(cluster.run_command("list").stdout)
        assert not cluster.list_exited_nodes()
        return (
            status != 200 or duration_s > 5,
            f"the other client's HTTP call had status={status} after duration_s={duration_s:.1f}",
        )


exit_with_verdict(run_scenario)
