"""Client proxies that select the chunk to hold by the sizes of its connection's chunks."""

import types
from asyncio import StreamReader, StreamWriter
from collections.abc import Callable

from client_proxies import ClientProxyCluster


class SelectiveProxyCluster(ClientProxyCluster):
    #: Gets the sizes of a connection's request chunks so far. It is cleared once it has selected the last one.
    should_hold: Callable[[list[int]], bool] | None = None

    async def copy_bytes(self, node: int, reader: StreamReader, writer: StreamWriter, is_request: bool) -> None:
        sizes = []

        async def read_chunk(limit: int) -> bytes:
            data = await reader.read(limit)
            sizes.append(len(data))
            if is_request and data and self.should_hold and self.should_hold(sizes):
                self.should_hold, self.held_chunk_index = None, 0
            return data

        await super().copy_bytes(node, types.SimpleNamespace(read=read_chunk), writer, is_request)
