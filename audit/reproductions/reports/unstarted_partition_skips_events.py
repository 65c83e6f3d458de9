# test: fail
# known issue: Lost data and wrong answers
# trigger: A shard is unavailable for a consumer's first page, and its later events expire before the second
# effect: They are skipped without an error.
# avoid: Check `reset_partitions`.
"""A consumer's first page is read while one shard is unavailable. Events that are appended later expire unread.

The next read must fail with `cursor_expired`. In the control every shard is available for the first page.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(os.environ["VATWORK_CHECKOUT"]) / "audit/reproductions/operator"))
from support import IS_CONTROL, Cluster, run_reproduction
from vatwork import Client, errors

MODULE = Path(os.environ["VATWORK_COMPONENTS"]) / "event_source.wasm"


def reproduce():
    cluster = Cluster(node_flags=["--stream-retention-mib", "1"])
    cluster.query_json("deploy", "source", MODULE, "--shard", 2)
    leader = next(shard["leader"] for shard in cluster.get_status()["shards"] if shard["shard"] == 2)
    paused_nodes = [] if IS_CONTROL else [node for node in cluster.nodes if node != leader]
    cluster.signal_nodes(paused_nodes, signal.SIGSTOP)
    status, first_page = cluster.send_http("/v1/streams/numbers/read", {}, node=leader)
    cluster.signal_nodes(paused_nodes, signal.SIGCONT)
    print(f"first page: status={status} {first_page}")
    assert status == 200 and (2 in first_page["unavailable_partitions"]) != IS_CONTROL
    cluster.wait_until_healthy()
    for _ in range(20):
        event_count = cluster.call_method("source", "append_events", count=100, text="x" * 1000)
    time.sleep(1)
    cursor, numbers, reset_partitions = first_page["cursor"], [], []
    with Client(cluster.config_path) as client:
        for _ in range(20):
            try:
                page = client.read_stream("numbers", cursor)
            except errors.CursorExpiredError as error:
                return True, f"the read fails with {error}"
            cursor = page.cursor
            numbers += [event.body["number"] for event in page.events]
            reset_partitions += page.reset_partitions
            if not page.has_more and not page.unavailable_partitions:
                break
    return numbers == list(range(event_count)), (
        f"without skips_expired and without an error, the chain yields {len(numbers)} of event_count={event_count}, "
        f"from number={numbers[0]}; reset_partitions={reset_partitions}"
    )


run_reproduction(reproduce)
