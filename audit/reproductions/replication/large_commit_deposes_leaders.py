# test: pass
# test: pass --single-thread
"""A delivery within the limits causes no failover.

Three nodes run for 10 ms in every 80, and one delivery writes 120,000 rows. The control writes 1,000.
`--single-thread` sets `worker_count = 1`.
"""

import asyncio
import itertools
import re
import signal
import sys
import time

from harness import BINARY, IS_CONTROL, PromiseViolation, log_event, open_cluster, run_reproduction

from audit.cluster import Cluster
from audit.modules import prepare_modules

ROW_COUNT = 1000 if IS_CONTROL else 120_000
CALL_TIMEOUT_S = 60
LEADERSHIP_EVENT = re.compile(
    r"^(\S+) .*(?:became the leader|transferring leadership) shard=(\d+)(?: successor=(\d+))?", re.MULTILINE
)
NODE_FLAGS = ["--worker-count", "1"] if "--single-thread" in sys.argv else []
MODULE_DIRECTORY = prepare_modules(BINARY, ["bulk_writer"])


async def throttle_nodes(cluster: Cluster) -> None:
    try:
        for next_signal, duration_s in itertools.cycle([(signal.SIGSTOP, 0.07), (signal.SIGCONT, 0.01)]):
            for process in cluster.processes.values():
                process.send_signal(next_signal)
            await asyncio.sleep(duration_s)
    finally:
        for process in cluster.processes.values():
            process.send_signal(signal.SIGCONT)


def count_elections(cluster: Cluster) -> int:
    """Omits each election whose winner the shard's previous event chose for a handover. Throttling causes those."""
    logs = {node: cluster.get_log_path(node).read_text(errors="replace") for node in cluster.nodes}
    events = sorted((*event, node) for node, log in logs.items() for event in LEADERSHIP_EVENT.findall(log))
    successors, election_count = {}, 0
    for _, shard, successor, node in events:
        if successor:
            successors[shard] = int(successor)
        else:
            election_count += successors.pop(shard, None) != node
    return election_count


async def run_scenario() -> str:
    async with open_cluster(3, NODE_FLAGS, shard_count=3) as (cluster, http):
        await cluster.query_json("deploy", "writer", MODULE_DIRECTORY / "bulk_writer.wasm", "--shard", 2)
        await asyncio.sleep(5)
        earlier_count, start_s = count_elections(cluster), time.monotonic()
        throttle = asyncio.create_task(throttle_nodes(cluster))
        arguments = {"row_count": ROW_COUNT, "size_bytes": 16}
        status, _ = await http.send_once("components/writer/call/write_rows", arguments, "write", CALL_TIMEOUT_S, 1)
        throttle.cancel()
        election_count = count_elections(cluster) - earlier_count
        log_event(f"status={status} after {time.monotonic() - start_s:.1f} s")
        if status != 200 or election_count > 0:
            raise PromiseViolation(f"row_count={ROW_COUNT} caused election_count={election_count}; status={status}")
        return f"row_count={ROW_COUNT} committed without an election"


run_reproduction(run_scenario)
