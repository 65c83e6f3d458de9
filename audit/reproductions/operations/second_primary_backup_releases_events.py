# test: fail
# test: fail --skew
# known issue: Lost data and wrong answers
# trigger: A second continuous backup starts without `--secondary`
# effect: It releases `only_backed_up` events that the first directory lacks.
# avoid: Pass `--secondary` to every backup but one.
"""A second continuous backup without `--secondary` releases events that the first one's directory lacks.

By default it starts while the first is paused. In the control it has `--secondary`.
With `--newest`, the first command's wall clock is also a minute ahead, and the directory with the newest cut is restored,
as the manual says. With `--skew`, the node's wall clock is 2 minutes behind, and the second starts while the first runs
normally; the first is paused only 20 s later. The controls of these two variants shift no clock.
"""

import signal
import sys

from harness import EVENT_SOURCE, IS_CONTROL, Cluster, change_clock, restore_backup, run_reproduction

from audit.verdict import wait_until

HAS_SKEW, USES_NEWEST = "--skew" in sys.argv, "--newest" in sys.argv


def reproduce():
    cluster = Cluster(1, replica_count=1)
    if HAS_SKEW:
        cluster.restart_node(1, WALL_OFFSET_S=0 if IS_CONTROL else -120)
    directories = [cluster.scratch_directory / name for name in ("off-site", "local")]
    cluster.deploy_component("source", EVENT_SOURCE)
    cluster.call_method("source", "append_events", count=10)
    with change_clock(WALL_OFFSET_S=60 if USES_NEWEST and not IS_CONTROL else 0):
        first = cluster.start_command("backup", directories[0], "--continuous")
    assert wait_until(lambda: len(cluster.list_event_ids(only_backed_up=True)) == 10, 30)

    if not HAS_SKEW:
        first.send_signal(signal.SIGSTOP)
    flags = ["--secondary"] if IS_CONTROL and not (HAS_SKEW or USES_NEWEST) else []
    second = cluster.start_command("backup", directories[1], "--continuous", *flags)
    if HAS_SKEW:
        wait_until(lambda: first.poll() is not None or second.poll() is not None, 20)
        first.send_signal(signal.SIGSTOP)
    cluster.call_method("source", "append_events", count=10)
    wait_until(lambda: len(cluster.list_event_ids(only_backed_up=True)) == 20, 15, 0.5)
    released_ids, exit_codes = cluster.list_event_ids(only_backed_up=True), [first.poll(), second.poll()]
    for name, process in (("first", first), ("second", second)):
        process.kill()
        print(f"{name} backup:\n{process.communicate()[0]}")

    directory = max(directories, key=cluster.get_cut_time_us) if USES_NEWEST else directories[0]
    missing_count = len(set(released_ids) - set(restore_backup(directory).list_event_ids()))
    return missing_count, (
        f"the newest cut of directory={directory.name} lacks missing_count={missing_count} of "
        f"released_count={len(released_ids)} events; the backups had exit_codes={exit_codes}"
    )


run_reproduction(reproduce)
