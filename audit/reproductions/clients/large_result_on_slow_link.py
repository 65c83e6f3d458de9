# test: pass
"""`vatwork call` (the Rust client) must receive a result of 1,000,000 bytes over a link of 10 Mbit/s.

A proxy at the node's client address limits the rate in both directions. The transfer needs 0.8 s, and the Python
client and HTTP receive the same result over the same link. The control's link has 40 Mbit/s.
"""

import asyncio
import contextlib
import json
import time

from harness import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client

from audit.cluster import CLIENT_PORT

BYTES_PER_SECOND = (40 if IS_CONTROL else 10) * 1_000_000 // 8
RESULT_BYTES = 1_000_000
COMMAND_TIMEOUT_S = 30
BACKEND_PORT = CLIENT_PORT + 10


class RateLimitedProxy:
    def __init__(self, host: str) -> None:
        self.host, self.connection_count, self.byte_count = host, 0, 0

    async def copy_bytes(self, reader, writer) -> None:
        free_time = 0.0
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while chunk := await reader.read(16_384):
                free_time = max(free_time, time.monotonic() - 0.02) + len(chunk) / BYTES_PER_SECOND
                await asyncio.sleep(free_time - time.monotonic())
                self.byte_count += len(chunk)
                writer.write(chunk)
                await writer.drain()

    async def handle_connection(self, reader, writer) -> None:
        self.connection_count += 1
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            node_reader, node_writer = await asyncio.open_connection(self.host, BACKEND_PORT)
            await asyncio.gather(self.copy_bytes(reader, node_writer), self.copy_bytes(node_reader, writer))


def read_with_python(cluster) -> list[str]:
    with Client(cluster.create_client_config()) as client, client.open_session() as session:
        return session.import_name("ledger").call("read_log", start=0)


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        expected = ["x" * RESULT_BYTES]
        await cluster.get_result("components/ledger/call/record", {"tag": expected[0]})
        await cluster.stop_node(1)
        proxy = RateLimitedProxy(cluster.get_host(1))
        server = await asyncio.start_server(proxy.handle_connection, proxy.host, CLIENT_PORT)
        cluster.node_flags += ["--client-listen-address", f"{proxy.host}:{BACKEND_PORT}"]
        cluster.start_node(1)
        assert await cluster.wait_until_healthy(30)

        start_time = time.monotonic()
        assert await cluster.http.call_method("ledger", "read_log", start=0) == expected
        assert await asyncio.to_thread(read_with_python, cluster) == expected
        print(f"HTTP and Python together took {time.monotonic() - start_time:.1f} s")

        proxy.connection_count = proxy.byte_count = 0
        result = await cluster.run_command("call", "ledger", "read_log", '{"start": 0}', "--timeout", COMMAND_TIMEOUT_S)
        server.close()
        if result.exit_code == 0:
            assert json.loads(result.stdout) == expected
            return []
        assert "no answer within" in result.stderr, result.stderr
        return [
            f"no result in {COMMAND_TIMEOUT_S} s, after connection_count={proxy.connection_count} "
            f"and transferred_bytes={proxy.byte_count}"
        ]


run_scenario(scenario)
