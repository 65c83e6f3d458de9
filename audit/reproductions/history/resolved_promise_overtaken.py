# test: pass
"""A message to a promise joins its sender's order when the sender's shard learns the resolution.

A component sends numbers to a promise and resolves it. It then sends the next number, in a later delivery or the
same one, to the resolved reference. The receiver must get the numbers in order. The control queues 20 messages, not 3,000.
"""

import asyncio
import sys

import support
from vatwork import Client

QUEUED_COUNT = 20 if "--control" in sys.argv else int(next(iter(sys.argv[1:]), 3000))
ROUND_COUNT = 4


async def judge_run():
    module = support.build_module("probe.rs")
    async with support.start_cluster(1, replica_count=1, shard_count=2) as cluster:
        indexes = []
        with Client(cluster.config_path) as client, client.open_session(shard=1, sheds_load=False) as session:
            for round_index in range(ROUND_COUNT):
                names = f"sender{round_index}", f"receiver{round_index}"
                for name, shard in zip(names, (1, 1 + round_index % 2), strict=False):
                    await cluster.query_json("deploy", name, module, "--shard", shard)
                sender, receiver = map(session.import_name, names)
                sender.call("send_numbers", count=QUEUED_COUNT)
                send_count = round_index // 2  # The last two rounds send in the resolving delivery.
                resolution = sender.start_call("resolve_target", target=receiver, send_count=send_count)
                await asyncio.gather(resolution, sender.start_call("send_numbers", count=1 - send_count))
                async with asyncio.timeout(30):
                    while len(numbers := receiver.call("list_numbers")) <= QUEUED_COUNT:
                        await asyncio.sleep(0.2)
                indexes.append(numbers.index(QUEUED_COUNT))
    return set(indexes) != {QUEUED_COUNT}, f"the last message arrived at indexes={indexes}, expected={QUEUED_COUNT}"


support.run_and_exit(judge_run)
