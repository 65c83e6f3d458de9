# test: fail
# known issue: Hangs and crashes
# trigger: `stream read` has a backlog on a link of 5 Mbit/s
# effect: It makes no progress.
# avoid: Read with `--follow`.
"""The command line reads a stream, and lists only unavailable shards as unavailable.

A proxy limits a healthy node's client link to 5 Mbit/s, and the stream has 3 MB of events. HTTP reads them over that
link. `vatwork stream read` then runs three times, each with the previous run's cursor. The control has 40 Mbit/s.
"""

import asyncio
import contextlib
import json
import os
import time

from support import CLIENT_PORT, IS_CONTROL, deploy_recorder, run_scenario, start_cluster

BYTES_PER_SECOND = float(os.environ.get("MBIT_S", 40 if IS_CONTROL else 5)) * 1_000_000 / 8
BACKEND_PORT = CLIENT_PORT + 10
EVENT_COUNT = 3000
ATTEMPT_COUNT = 3


async def copy_bytes(reader, writer) -> None:
    free_time = 0.0
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while chunk := await reader.read(16_384):
            free_time = max(free_time, time.monotonic() - 0.02) + len(chunk) / BYTES_PER_SECOND
            await asyncio.sleep(free_time - time.monotonic())
            writer.write(chunk)
            await writer.drain()


async def forward_connection(reader, writer) -> None:
    with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
        host = writer.get_extra_info("sockname")[0]
        node_reader, node_writer = await asyncio.open_connection(host, BACKEND_PORT)
        await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))


async def count_http_events(cluster) -> int:
    event_count, page = 0, {"cursor": None, "has_more": True}
    while page["has_more"]:
        page = await cluster.get_result("streams/records/read", {"cursor": page["cursor"]})
        event_count += len(page["events"])
    return event_count


async def check_reads() -> list[str]:
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_recorder(cluster, "bank", 1)
        for _ in range(EVENT_COUNT // 500):
            await cluster.get_result("components/bank/call/record_many", {"tag": "x" * 1000, "event_count": 500})
        await cluster.stop_node(1)
        server = await asyncio.start_server(forward_connection, cluster.get_host(1), CLIENT_PORT)
        cluster.node_flags += ["--client-listen-address", f"{cluster.get_host(1)}:{BACKEND_PORT}"]
        cluster.start_node(1)
        assert await cluster.wait_until_healthy(30)
        assert await count_http_events(cluster) == EVENT_COUNT
        event_count, flags = 0, []
        for _ in range(ATTEMPT_COUNT):
            result = await cluster.run_command("stream", "read", "records", "--json", *flags)
            pages = [json.loads(line) for line in result.stdout.splitlines()]
            event_count += sum(len(page["events"]) for page in pages)
            flags = ["--cursor", pages[-1]["cursor"]]
        server.close()
        if event_count == EVENT_COUNT:
            return []
        return [f"{ATTEMPT_COUNT} runs read {event_count} of {EVENT_COUNT} events: {result.stderr}"]


run_scenario(check_reads)
