# test: pass
# test: pass --both --either-history
# test: fail --both
# known issue: Lost data and wrong answers
# trigger: `force-recover` forces two survivors of one shard, and both run, cut off from each other and without a common
#   control group
# effect: Each confirms writes that the other lacks. On contact [one is
#   fenced](journal/bugs/stopped-survivor-returns.md): it keeps its writes on disk, but they are not served.
# avoid: Stop the first survivor before you force another, even if its command failed.
"""The delayed request of a failed `force-recover` does not undo a later recovery from another survivor.

Three voters of five are permanently lost. A partition isolates the first survivor just before its request arrives, so
the command times out. The operator recovers from the second survivor, which confirms writes. Clients then reach the first
survivor again, before its peer does. The control never delivers the delayed request.
With `--both` the first request arrives in time, and the operator forces the second survivor anyway.
`--either-history` then requires only that one history serves, and that the other's replica is fenced and kept.
"""

import asyncio
import contextlib
import itertools
import sys
from asyncio import StreamReader, StreamWriter

from client_proxies import ClientProxyCluster
from harness import (
    IS_CONTROL,
    PromiseViolation,
    deploy_counter,
    log_event,
    open_cluster,
    print_status,
    run_reproduction,
    wait_until,
)

FIRST_SURVIVOR, SECOND_SURVIVOR, LOST_NODES = 1, 2, (3, 4, 5)
FORCES_BOTH = "--both" in sys.argv and not IS_CONTROL
PACKET_INTERVAL_S = 0.02
TLS_HEADER_BYTES = 5
# ClientHello, ChangeCipherSpec, Finished and the HTTP/2 preface.
HANDSHAKE_RECORD_COUNT = 4


class DelayingCluster(ClientProxyCluster):
    is_delaying = False

    async def copy_bytes(self, node: int, reader: StreamReader, writer: StreamWriter, is_request: bool) -> None:
        if not (self.is_delaying and is_request and node == FIRST_SURVIVOR):
            return await super().copy_bytes(node, reader, writer, is_request)
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            records = []
            for index in itertools.count():
                if not (header := await reader.read(TLS_HEADER_BYTES)):
                    break
                record = header + await reader.readexactly(int.from_bytes(header[3:]))
                if index < HANDSHAKE_RECORD_COUNT:
                    writer.write(record)
                else:
                    records.append(record)
            await self.release_event.wait()
            for record in records:
                writer.write(record)
                await asyncio.sleep(PACKET_INTERVAL_S)


async def run_scenario() -> str:
    async with open_cluster(5, (), DelayingCluster, shard_count=1, replica_count=5, has_proxy=True) as (cluster, http):

        async def force_shard(shard: int, node: int, timeout_s: int) -> int:
            arguments = (shard, node, "--accept-data-loss", "--timeout", timeout_s)
            result = await cluster.run_command("cluster", "force-recover", *arguments)
            log_event(f"force-recover from {node=}: {result}")
            return result.exit_code

        async def call_counter(node: int, method: str, **arguments: int) -> tuple:
            return await http.send_once(f"components/counter/call/{method}", arguments, None, 10, node)

        async def is_serving(node: int) -> bool:
            return (await call_counter(node, "get"))[0] == 200

        async def count_confirmed_increments(node: int) -> int:
            if not await wait_until(lambda: is_serving(node), 8 if node == FIRST_SURVIVOR else 60):
                return 0
            responses = [await call_counter(node, "increment", amount=1) for _ in range(10)]
            log_event(f"{node=} last_response={responses[-1]}")
            return sum(status == 200 for status, _ in responses)

        await deploy_counter(cluster, "counter", 1)
        for node in (FIRST_SURVIVOR, SECOND_SURVIVOR):
            assert (await call_counter(node, "get"))[0] == 200
        # The command waits 5 s for the status of these nodes before it sends its request.
        for node in LOST_NODES:
            cluster.pause_node(node)
        await asyncio.sleep(3)
        command = asyncio.create_task(force_shard(1, FIRST_SURVIVOR, 30 if FORCES_BOTH else 6))
        await asyncio.sleep(4)
        cluster.is_delaying = not FORCES_BOTH
        cluster.block_directions([(FIRST_SURVIVOR, SECOND_SURVIVOR), (SECOND_SURVIVOR, FIRST_SURVIVOR)])
        if (exit_code := await command) != (0 if FORCES_BOTH else 1):
            return f"missed trigger: the first command has {exit_code=}"
        if FORCES_BOTH and "--either-history" not in sys.argv:
            # A forced shard has no sessions, and a new one resolves the counter's name in the control group.
            assert await force_shard(0, FIRST_SURVIVOR, 30) == 0
        cluster.is_delaying = True
        for node in LOST_NODES:
            await cluster.stop_node(node)
        assert await asyncio.gather(*(force_shard(shard, SECOND_SURVIVOR, 30) for shard in (0, 1))) == [0, 0]
        expected = await count_confirmed_increments(SECOND_SURVIVOR)
        assert expected == 10
        if not IS_CONTROL:
            cluster.release_event.set()
        cluster.is_delaying = False
        expected += await count_confirmed_increments(FIRST_SURVIVOR)
        cluster.block_directions([])
        await asyncio.sleep(8)
        await print_status(cluster)
        if "--either-history" in sys.argv:
            if not await wait_until(lambda: is_serving(SECOND_SURVIVOR), 40):
                raise PromiseViolation("neither survivor serves the counter")
            nodes = (FIRST_SURVIVOR, SECOND_SURVIVOR)
            responses = [await call_counter(node, "increment", amount=1) for node in nodes]
            if responses != [(200, {"result": total}) for total in (11, 12)]:
                raise PromiseViolation(f"the survivors do not serve one history: {responses=}")
            status = await cluster.get_shard_status(1)
            if not any("is fenced" in reason for reason in status["waiting_for"]):
                raise PromiseViolation(f"no replica of the other history remains: {status=}")
            return "one survivor serves the counter"
        force_count = cluster.get_log_path(FIRST_SURVIVOR).read_text().count("forcing this replica")
        responses = [await call_counter(node, "get") for node in (FIRST_SURVIVOR, SECOND_SURVIVOR)]
        verdict = f"{force_count=}, {responses=} after {expected} confirmed increments"
        if any(response != (200, {"result": expected}) for response in responses):
            raise PromiseViolation(verdict)
        return verdict


run_reproduction(run_scenario)
