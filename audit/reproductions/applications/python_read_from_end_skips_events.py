# test: pass
"""A read from `end` waits for the next event, and its chain of cursors yields every later one or fails.

A Python consumer has waited for 2 s when its node, which leads no shard, is cut off from its peers. With `--pause` that node
is paused instead, and with `--stop` it gets SIGTERM. Events are appended meanwhile. The control omits the fault.
"""

import asyncio
import sys

import vatwork
from support import IS_CONTROL, MANUAL_PLACEMENT, build_module, run_scenario, start_cluster

EVENT_COUNT = 20


async def check_events() -> list[str]:
    async with start_cluster(shard_count=1, has_proxy=True) as cluster:
        await cluster.run_command(*MANUAL_PLACEMENT)
        await cluster.deploy_name("bank", build_module("recorder"))
        leader = await cluster.get_leader(1)
        leaders = (leader, await cluster.get_leader(0))
        node = next(node for node in cluster.nodes if node not in leaders)
        await cluster.get_result("components/bank/call/get_count", node=leader)
        with vatwork.Client(cluster.create_client_config([node])) as client:
            first_read = asyncio.create_task(client.read_stream_async("records", start="end", wait_s=25))
            await asyncio.sleep(2)
            if IS_CONTROL:
                pass
            elif "--pause" in sys.argv:
                cluster.pause_node(node)
            elif "--stop" in sys.argv:
                cluster.processes[node].terminate()
            else:
                others = [other for other in cluster.nodes if other != node]
                cluster.block_directions([pair for other in others for pair in ((node, other), (other, node))])
            for index in range(EVENT_COUNT):
                await cluster.get_result("components/bank/call/record", {"tag": str(index)}, node=leader)
            page = await first_read
            indexes = [event.body["index"] for event in page.events]
            print(f"first page: {indexes=} {page.unavailable_partitions=} {page.reset_partitions=}")
            cluster.block_directions([])
            cluster.resume_node(node)
            for _ in range(3):
                page = await client.read_stream_async("records", page.cursor, wait_s=1)
                indexes += [event.body["index"] for event in page.events]
        if indexes == list(range(EVENT_COUNT)):
            return []
        return [
            f"without an error, the consumer got {len(indexes)} of event_count={EVENT_COUNT} appended after its read began"
        ]


run_scenario(check_events, [("recorder",)])
