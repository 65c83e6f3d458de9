# test: fail
# known issue: Lost data and wrong answers
# trigger: A continuous backup restarts without `--retention`, or its host's clock steps ahead
# effect: Retained cuts are deleted. `restore --at` takes a wrong cut, and a dead backup reports no lag.
# avoid: Always pass `--retention`, and slew the clock.
"""A directory has six days of cuts under `--retention 7days`. Its command is started once without that option.

The earlier cuts must stay restorable, or the command must refuse. To create the history, the first two runs have a wall clock
that is six and three days behind. The control repeats the option.
"""

import secrets
import time

from harness import EVENT_SOURCE, IS_CONTROL, Cluster, HttpClient, change_clock, format_time, run_reproduction

from audit.verdict import wait_until

DAY_S = 86_400


def reproduce():
    cluster = Cluster(1, replica_count=1)
    directory = cluster.scratch_directory / "backup"
    cluster.deploy_component("source", EVENT_SOURCE)
    client = HttpClient(cluster)

    def run_backup(age_s, *flags, causes_merge=False):
        """Returns the output, and the time of the last cut."""
        with change_clock(WALL_OFFSET_S=-age_s):
            backup = cluster.start_command("backup", directory, "--continuous", *flags)
        start_time_us = (time.time() - age_s) * 1e6
        assert wait_until(lambda: backup.poll() is not None or cluster.get_cut_time_us(directory) > start_time_us, 30)
        if causes_merge:
            bases = set(directory.glob("*.base"))
            for _ in range(60):
                client.call_method("source", "append_events", count=1, text=secrets.token_urlsafe(30_000))
            assert wait_until(lambda: set(directory.glob("*.base")) - bases, 30)
        time.sleep(3)
        backup.terminate()
        return backup.communicate()[0], cluster.get_cut_time_us(directory)

    _, early_time_us = run_backup(6 * DAY_S, "--retention", "7days")
    run_backup(3 * DAY_S, "--retention", "7days", causes_merge=True)
    run_backup(0, "--retention", "7days")
    recount = ("recount", directory, "--at", format_time(early_time_us + 1000))
    assert cluster.run_command(*recount).exit_code == 0
    print(cluster.run_command("backup", directory, "--status").stdout)

    print(run_backup(0, *(["--retention", "7days"] if IS_CONTROL else []))[0])
    print(cluster.run_command("backup", directory, "--status").stdout)
    result = cluster.run_command(*recount)
    return (
        result.exit_code,
        f"after the restart, the cut of six days ago gives exit_code={result.exit_code} {result.stderr.rpartition(': time=')[2]}",
    )


run_reproduction(reproduce)
