# test: fail
# known issue: Lost data and wrong answers
# trigger: A restore repeats a delivery whose event a consumer has read
# effect: The event has a new ID, so the manual's consumer pays twice.
# avoid: Read with `only_backed_up`.
"""One saved message is delivered after the newest cut, and again after the restore. Its event has two IDs.

A consumer that pays once for each `id` pays twice. In the control it reads with `only_backed_up`.
"""

import time

from harness import EVENT_SOURCE, IS_CONTROL, Cluster, restore_backup, run_reproduction

from audit.verdict import wait_until


def reproduce():
    cluster = Cluster(1, replica_count=1)
    directory = cluster.scratch_directory / "backup"
    cluster.deploy_component("source", EVENT_SOURCE)
    # The suspension keeps the message queued until the cut is taken.
    cluster.query_json("suspend", "source")
    status, body = cluster.send_http(
        1, "/v1/components/source/send/append_events", {"count": 1, "text": "pay invoice 17"}
    )
    assert status in (200, 202), body
    send_time_us = time.time() * 1e6
    backup = cluster.start_command("backup", directory, "--continuous")
    assert wait_until(lambda: cluster.get_cut_time_us(directory) > send_time_us, 30)
    backup.kill()
    cluster.query_json("resume", "source")
    assert wait_until(cluster.list_event_ids, 10)
    _, page = cluster.read_page(only_backed_up=IS_CONTROL)
    payments = {event["id"]: event["body"] for event in page["events"]}
    cluster.destroy()

    restored = restore_backup(directory)
    restored.query_json("resume", "source")
    restored.start_command("backup", restored.scratch_directory / "backup", "--continuous")
    assert wait_until(lambda: restored.list_event_ids(only_backed_up=True), 30)
    status, next_page = restored.read_page(cursor=page["cursor"], only_backed_up=IS_CONTROL)
    if status != 200:
        print(f"status={status} {next_page}")
        _, next_page = restored.read_page(cursor=page["cursor"], only_backed_up=IS_CONTROL, allows_rewind=True)
    payments |= {event["id"]: event["body"] for event in next_page["events"]}
    return len(payments) != 1, f"one message led to payments={payments}; the old cursor first got status={status}"


run_reproduction(reproduce)
