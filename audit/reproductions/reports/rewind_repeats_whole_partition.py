# test: fail
# known issue: Lost data and wrong answers
# trigger: A consumer with `allows_rewind` outlives a second restore, or has another cluster's cursor
# effect: It repeats a whole partition, or skips one.
# avoid: Compare event IDs, and use `only_backed_up`.
"""One archive is restored twice, and a consumer has read an event of the first restored cluster.

With `allows_rewind` it must continue after the archive's last event, which it has read already. In the control the
consumer reads nothing from the first restored cluster, and only the original cluster's later events are undone.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(os.environ["VATWORK_CHECKOUT"]) / "audit/reproductions/operator"))
from support import IS_CONTROL, Cluster, run_reproduction

MODULE = Path(os.environ["VATWORK_COMPONENTS"]) / "event_source.wasm"
ARCHIVED_EVENT_COUNT = 100


def read_page(cluster, cursor, **options):
    status, page = cluster.send_http("/v1/streams/numbers/read", {"cursor": cursor, **options})
    assert status == 200 and not page["has_more"], page
    return page


def restore_archive(archive):
    cluster = Cluster(1)
    cluster.query_json("restore", archive)
    return cluster


def reproduce():
    original = Cluster(1)
    archive = original.root / "archive.backup"
    original.query_json("deploy", "source", MODULE)
    original.call_method("source", "append_events", count=ARCHIVED_EVENT_COUNT)
    original.query_json("backup", archive)
    if IS_CONTROL:
        original.call_method("source", "append_events", count=1)
    page = read_page(original, None)
    consumed_ids = {event["id"] for event in page["events"]}
    original.stop_nodes()

    first = restore_archive(archive)
    first.call_method("source", "append_events", count=1)
    if not IS_CONTROL:
        page = read_page(first, page["cursor"])
        assert len(page["events"]) == 1
    first.stop_nodes()

    second = restore_archive(archive)
    second.call_method("source", "append_events", count=1)
    status, refusal = second.send_http("/v1/streams/numbers/read", {"cursor": page["cursor"]})
    assert status == 409 and refusal["error"]["kind"] == "cursor_invalidated", refusal
    events = read_page(second, page["cursor"], allows_rewind=True)["events"]
    repeated_count = sum(event["id"] in consumed_ids for event in events)
    return repeated_count == 0 and len(events) == 1, (
        f"after one undone event, allows_rewind yields event_count={len(events)}, expected 1; "
        f"the same chain of cursors has already yielded repeated_count={repeated_count} of them"
    )


run_reproduction(reproduce)
