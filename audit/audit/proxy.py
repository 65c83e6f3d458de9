"""TCP proxies in front of the peer ports. They run in their own process.

Each line of standard input is the JSON list of blocked `[sender, receiver]` directions, or a number: the
delay in seconds of all further bytes.
"""

import asyncio
import collections
import contextlib
import functools
import json
import sys
from asyncio import StreamReader, StreamWriter

HANDSHAKE_BYTES = 25  # Its last four bytes are the sender's node ID.


class PartitionProxy:
    def __init__(self) -> None:
        self.blocked_directions: set[tuple[int, int]] = set()
        self.delay_s = 0.0
        self.truncated_streams: list[tuple[tuple[int, int], StreamWriter]] = []

    def set_blocked_directions(self, directions: set[tuple[int, int]]) -> None:
        """A stream that lost bytes cannot continue, so unblocking its direction closes it."""
        self.blocked_directions = directions
        for direction, writer in self.truncated_streams:
            if direction not in directions:
                writer.transport.abort()
        self.truncated_streams = [item for item in self.truncated_streams if item[0] in directions]

    async def copy_bytes(
        self, direction: tuple[int, int], reader: StreamReader, writer: StreamWriter, data: bytes = b""
    ) -> None:
        is_truncated, delayed_chunks = False, collections.deque[bytes]()
        while data := data or await reader.read(1 << 18):
            if direction in self.blocked_directions and not is_truncated:
                is_truncated = True
                self.truncated_streams.append((direction, writer))
            if not is_truncated and (self.delay_s or delayed_chunks):
                delayed_chunks.append(data)
                asyncio.get_running_loop().call_later(self.delay_s, lambda: writer.write(delayed_chunks.popleft()))
            elif not is_truncated:
                writer.write(data)
                await writer.drain()
            data = b""

    async def forward_connection(
        self, receiver: int, host: str, port: int, reader: StreamReader, writer: StreamWriter
    ) -> None:
        writers, tasks = [writer], []
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            handshake = await reader.readexactly(HANDSHAKE_BYTES)
            sender = int.from_bytes(handshake[-4:], "big")
            target_reader, target_writer = await asyncio.open_connection(host, port)
            writers.append(target_writer)
            copies = (
                self.copy_bytes((sender, receiver), reader, target_writer, handshake),
                self.copy_bytes((receiver, sender), target_reader, writer),
            )
            tasks = [asyncio.create_task(copy) for copy in copies]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for stream in writers:
            stream.close()


async def serve_proxies(subnet: str, node_count: int, proxy_port: int, target_port: int) -> None:
    proxy = PartitionProxy()
    for node in range(1, node_count + 1):
        host = f"{subnet}.{node}"
        accept_connection = functools.partial(proxy.forward_connection, node, host, target_port)
        await asyncio.start_server(accept_connection, host, proxy_port)
    print("ready", flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        if isinstance(command := json.loads(line), list):
            proxy.set_blocked_directions({tuple(direction) for direction in command})
        else:
            proxy.delay_s = command


if __name__ == "__main__":
    asyncio.run(serve_proxies(sys.argv[1], *map(int, sys.argv[2:])))
