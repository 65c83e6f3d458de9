# test: pass
# test: pass --large
"""A repeat that reaches a node while its key is stored must not run the call again, however long a partition lasts.

The repeat is the second of two pipelined HTTP/1.1 requests to a node that is cut off until the key has expired. It
waits unread behind the first. The control sends it first.
With `--large`, requests between the two fill the node's receive buffer, so the repeat waits in the sender's socket.
"""

import asyncio
import itertools
import ssl
import sys
import time

from support import CLIENT_PORT, IS_CONTROL, run_scenario, start_cluster

RETENTION_S = 5
LARGE_REQUEST_COUNT = 4 if "--large" in sys.argv else 0
LARGE_BODY = '{"value": 1}'.ljust(200_000)


async def scenario():
    async with start_cluster(shard_count=1, has_proxy=True) as cluster:
        await cluster.deploy_probe("ledger", 1)
        leader = await cluster.get_leader(1)
        gateway = next(node for node in cluster.nodes if node != leader)
        await cluster.get_result("components/ledger/generation", method="GET", node=gateway)
        context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
        reader, writer = await asyncio.open_connection(cluster.get_host(gateway), CLIENT_PORT, ssl=context)
        session = await cluster.open_http_session(idle_timeout_s=RETENTION_S)
        root = f"{session}/references/{await cluster.import_root(session, 'ledger')}"

        def format_request(path: str, body: str, key: str) -> bytes:
            headers = f"Host: vatwork\r\nAuthorization: Bearer {cluster.token}\r\nIdempotency-Key: {key}\r\n"
            return f"POST /v1/{path} HTTP/1.1\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}".encode()

        requests = [
            format_request("components/ledger/call/echo", '{"value": 1}', "quote-1"),
            *[format_request("components/ledger/call/echo", LARGE_BODY, "quote-1")] * LARGE_REQUEST_COUNT,
            format_request(f"{root}/call/record", '{"tag": "payment"}', "invoice-17"),
        ]
        start_s = time.monotonic()
        await cluster.get_result(f"{root}/call/record", {"tag": "payment"}, key="invoice-17", node=leader)
        cluster.block_directions([pair for pair in itertools.permutations(cluster.nodes, 2) if gateway in pair])
        await asyncio.sleep(0.2)
        writer.write(b"".join(reversed(requests) if IS_CONTROL else requests))
        await writer.drain()
        if (key_age_s := time.monotonic() - start_s) >= RETENTION_S:
            raise RuntimeError(f"missed trigger: the repeat was sent at {key_age_s=:.1f}")
        while time.monotonic() < start_s + RETENTION_S + 2:
            await cluster.get_result(f"{root}/call/echo", {"value": 1}, node=leader)
            await asyncio.sleep(0.1)
        cluster.block_directions([])
        responses = b""
        while responses.count(b"HTTP/1.1 ") < len(requests):
            await cluster.get_result(f"{root}/call/echo", {"value": 1}, node=leader)
            try:
                responses += await asyncio.wait_for(reader.read(1 << 16), 0.5)
            except TimeoutError:
                continue
            assert not reader.at_eof(), f"the node closed the connection after {responses=}"
        log = await cluster.read_log("ledger")
        return [] if log == ["payment"] else [f"a repeat sent at {key_age_s=:.1f} of {RETENTION_S=} left {log=}"]


run_scenario(scenario)
