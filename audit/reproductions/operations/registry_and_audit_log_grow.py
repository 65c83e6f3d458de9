# test: fail
# known issue: Hangs and crashes
# trigger: A release token keeps uploading modules, or operators make many calls
# effect: The registry and the audit log grow without a bound on every control node.
# avoid: Revoke the token.
"""Measures what uploads and audited calls add to the control group, on every one of its nodes.

A release token uploads 32 different modules of 8 MiB, which no rollout uses, and is then revoked. With `--audit` an operator
token instead makes 40,000 calls that change nothing, with an argument of 1,000 bytes or `--argument-bytes N`.
The control uploads one module 32 times, or calls with a client token.
"""

import os
import secrets
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import COUNTER_V1, EVENT_SOURCE, IS_CONTROL, Cluster, HttpClient, run_reproduction

MEASURES_AUDIT = "--audit" in sys.argv
UPLOAD_COUNT, SECTION_BYTES = 32, 7_900_000
CALL_COUNT, THREAD_COUNT = 40_000, 8
ARGUMENT_BYTES = int(sys.argv[sys.argv.index("--argument-bytes") + 1]) if "--argument-bytes" in sys.argv else 1000


def create_module(padding):
    """Appends a custom section to a valid module."""
    section = b"\x07padding" + padding
    length = bytes(len(section) >> shift & 0x7F | 0x80 for shift in (0, 7, 14)) + bytes([len(section) >> 21])
    return COUNTER_V1.read_bytes() + b"\x00" + length + section


def upload_modules(cluster):
    token = cluster.create_token("pipeline", "--release", "--label", "app=unused")[0]
    client, padding = HttpClient(cluster, token=token["token"]), os.urandom(SECTION_BYTES)
    client.headers["Content-Type"] = "application/wasm"
    for _ in range(UPLOAD_COUNT):
        status, body = client.send_request(
            "/v1/modules", create_module(padding if IS_CONTROL else os.urandom(SECTION_BYTES))
        )
        assert status == 200, body
    cluster.query_json("token", "revoke", token["id"])
    return UPLOAD_COUNT


def send_calls(cluster):
    token = cluster.create_token("client", "--root", "source")[0]["token"] if IS_CONTROL else None

    def send_share(_):
        client = HttpClient(cluster, token=token)
        for _ in range(CALL_COUNT // THREAD_COUNT):
            text = secrets.token_urlsafe(ARGUMENT_BYTES)[:ARGUMENT_BYTES]
            assert client.call_method("source", "append_events", count=0, text=text)[0] == 200

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(send_share, range(THREAD_COUNT)))
    return CALL_COUNT


def measure_stores(cluster):
    """Returns the size of an archive, and of each node's store without its log, after a restart has flushed it."""
    for node in cluster.nodes:
        cluster.restart_node(node)
    archive = cluster.scratch_directory / "archive"
    cluster.query_json("backup", archive, "--rate", 1000)
    archive_bytes = archive.stat().st_size
    archive.unlink()
    return archive_bytes, [
        sum(
            path.stat().st_size
            for path in cluster.get_node_directory(node).rglob("*")
            if path.suffix in (".sst", ".blob")
        )
        >> 20
        for node in cluster.nodes
    ]


def reproduce():
    cluster = Cluster(3)
    cluster.deploy_component("source", EVENT_SOURCE)
    initial_bytes, _ = measure_stores(cluster)
    start_time = time.monotonic()
    request_count = (send_calls if MEASURES_AUDIT else upload_modules)(cluster)
    duration_s = time.monotonic() - start_time
    time.sleep(3)
    archive_bytes, store_mib = measure_stores(cluster)
    growth_bytes = archive_bytes - initial_bytes
    return growth_bytes > (1 << 20 if MEASURES_AUDIT else 2 * SECTION_BYTES), (
        f"request_count={request_count} in {duration_s:.0f} s, none refused, added {growth_bytes >> 20} MiB to every backup: "
        f"{growth_bytes // request_count} bytes each, {growth_bytes / duration_s / 2**20:.1f} MiB/s; the nodes have store_mib={store_mib}"
    )


run_reproduction(reproduce)
