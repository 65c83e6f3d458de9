"""A cluster with a TCP proxy in front of each client port, which can delay or hold a client's bytes."""

import asyncio
import contextlib
import functools
import time
from asyncio import StreamReader, StreamWriter

from audit.cluster import CLIENT_PORT, Cluster

PROXIED_CLIENT_PORT = 21403


class ClientProxyCluster(Cluster):
    one_way_delay_s = 0.0
    #: The connection that sends the chunk with this index from now is held until `release_event` is set.
    held_chunk_index = -1

    async def create(self, node_count: int, **options: object) -> None:
        self.release_event, self.silent_nodes = asyncio.Event(), set()
        self.servers = [
            await asyncio.start_server(
                functools.partial(self.forward_connection, node), self.get_host(node), CLIENT_PORT
            )
            for node in range(1, node_count + 1)
        ]
        await super().create(node_count, **options)

    def start_node(self, node: int) -> None:
        self.node_flags = ["--client-listen-address", f"{self.get_host(node)}:{PROXIED_CLIENT_PORT}"]
        super().start_node(node)

    async def copy_bytes(self, node: int, reader: StreamReader, writer: StreamWriter, is_request: bool) -> None:
        chunks: asyncio.Queue = asyncio.Queue()

        async def read_chunks() -> None:
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 18):
                    chunks.put_nowait((time.monotonic() + self.one_way_delay_s, data))
            chunks.put_nowait(None)

        task, was_held = asyncio.create_task(read_chunks()), False
        while chunk := await chunks.get():
            await asyncio.sleep(chunk[0] - time.monotonic())
            self.held_chunk_index -= is_request
            if is_request and self.held_chunk_index == -1:
                await self.release_event.wait()
                writer.write(chunk[1])
                was_held = True
                await asyncio.sleep(0.3)
            elif node not in self.silent_nodes and not writer.is_closing():
                writer.write(chunk[1])
        await task
        await asyncio.sleep(was_held)
        writer.close()

    async def forward_connection(self, node: int, reader: StreamReader, writer: StreamWriter) -> None:
        with contextlib.suppress(OSError, asyncio.CancelledError):
            node_reader, node_writer = await asyncio.open_connection(self.get_host(node), PROXIED_CLIENT_PORT)
            await asyncio.gather(
                self.copy_bytes(node, reader, node_writer, True), self.copy_bytes(node, node_reader, writer, False)
            )
        writer.close()

    def destroy(self) -> None:
        for server in self.servers:
            server.close()
        super().destroy()
