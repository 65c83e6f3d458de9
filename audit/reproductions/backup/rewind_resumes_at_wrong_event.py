# test: fail
# test: fail --foreign
# known issue: Lost data and wrong answers
# trigger: A consumer with `allows_rewind` outlives a second restore, or has another cluster's cursor
# effect: It repeats a whole partition, or skips one.
# avoid: Compare event IDs, and use `only_backed_up`.
"""A read with `allows_rewind` repeats or skips events that the rewind has not touched.

Default: a restored cluster appends one event that its backup lacks, and is restored again. The consumer should continue
after the 100 events that both histories have. `--control` appends one backed-up event first.
`--foreign`: the cursor is of another cluster, so the consumer should get every event. It repeats with new clusters,
because the outcome depends on two random epochs. `--control` then passes no cursor.
"""

import sys

from harness import COMPONENTS, IS_CONTROL, Cluster, log_event, run_reproduction

MAX_CLUSTER_COUNT = 8


def create_source_cluster(event_count):
    cluster = Cluster(node_count=1, shard_count=1)
    cluster.query_json("deploy", "source", COMPONENTS / "event_source.wasm")
    cluster.call_method("source", "append_events", count=event_count)
    return cluster


def back_up(cluster):
    cluster.query_json("backup", cluster.root / "archive")
    return cluster.root / "archive"


def restore_archive(archive):
    cluster = Cluster(node_count=1, shard_count=1)
    cluster.query_json("restore", archive)
    return cluster


def list_numbers(events):
    return [event["body"]["number"] for event in events]


def check_second_restore():
    restored = restore_archive(back_up(create_source_cluster(100)))
    if IS_CONTROL:
        restored.call_method("source", "append_events", count=1)
    archive = back_up(restored)
    restored.call_method("source", "append_events", count=1)
    consumed, page = restored.read_all_events("numbers")
    final = restore_archive(archive)
    status, error = final.read_stream("numbers", cursor=page["cursor"])
    assert error["error"]["kind"] == "cursor_invalidated", (status, error)
    events, _ = final.read_all_events("numbers", page["cursor"], allows_rewind=True)
    repeated_count = len({event["id"] for event in events} & {event["id"] for event in consumed})
    return (
        repeated_count == 0,
        f"the restore undid 1 event, and the chain of cursors has repeated_count={repeated_count}",
    )


def check_foreign_cursor():
    for _ in range(MAX_CLUSTER_COUNT):
        first, second = create_source_cluster(100), create_source_cluster(10)
        cursor = None if IS_CONTROL else first.read_all_events("numbers")[1]["cursor"]
        numbers = list_numbers(second.read_all_events("numbers", cursor, allows_rewind=True)[0])
        log_event(f"numbers={numbers}")
        first.stop_nodes(), second.stop_nodes()
        if numbers != list(range(10)):
            return False, f"the consumer got numbers={numbers} of the new cluster's 10 events"
    return True, "the consumer got every event"


run_reproduction(check_foreign_cursor if "--foreign" in sys.argv else check_second_restore)
