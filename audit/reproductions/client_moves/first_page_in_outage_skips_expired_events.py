# test: fail
# known issue: Lost data and wrong answers
# trigger: A shard is unavailable for a consumer's first page, and its later events expire before the second
# effect: They are skipped without an error.
# avoid: Check `reset_partitions`.
"""A chain of cursors yields each event, or fails with `cursor_expired`.

A consumer reads its first page while one shard is down, and saves the cursor. The shard returns, events are appended
there, and they exceed the retention. The consumer continues. The control reads the first page without the outage.
"""

import asyncio

from support import IS_CONTROL, MANUAL_PLACEMENT, deploy_recorder, run_scenario, start_cluster

READ_PATH = "streams/records/read"
RETENTION_S = 2
EVENT_COUNT = 5


async def check_cursor() -> list[str]:
    flags = ["--stream-retention-s", str(RETENTION_S)]
    async with start_cluster(shard_count=3, replica_count=1, node_flags=flags) as cluster:
        await cluster.run_command(*MANUAL_PLACEMENT)
        leaders = {shard: await cluster.get_leader(shard) for shard in range(4)}
        shard = next(shard for shard in (1, 2, 3) if leaders[shard] != leaders[0])
        await deploy_recorder(cluster, "bank", shard)
        if not IS_CONTROL:
            cluster.pause_node(leaders[shard])
        first_page = await cluster.get_result(READ_PATH, {}, node=leaders[0])
        cluster.resume_node(leaders[shard])
        await cluster.get_result("components/bank/call/record_many", {"tag": "payment", "event_count": EVENT_COUNT})
        await asyncio.sleep(RETENTION_S + 4)
        status, page = await cluster.send_request(READ_PATH, {"cursor": first_page["cursor"]}, node=leaders[0])
        print(f"{first_page=}\n{status=} {page=}")
        if status != 200:
            assert page["error"]["kind"] == "cursor_expired", page
            return []
        assert not page["events"] and not page["unavailable_partitions"]
        return [f"{EVENT_COUNT} events that followed the cursor were skipped without an error or skips_expired"]


run_scenario(check_cursor)
