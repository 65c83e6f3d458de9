# test: pass
"""A call in a forked child must work or fail at once, and must not disturb the parent. The control does not fork."""

import json
import os
import signal
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, cleanups, run_reproduction, wait_until
from vatwork import Client


def time_call(counter):
    start_time = time.monotonic()
    try:
        outcome = counter.call("increment", amount=1)
    except Exception as error:
        outcome = f"{error!r}, is_outcome_unknown={getattr(error, 'is_outcome_unknown', None)}"
    return [time.monotonic() - start_time, outcome]


def reproduce():
    cluster = Cluster(1)
    cluster.deploy_component("counter", COUNTER_V1)
    counter = cleanups.enter_context(Client(cluster.config_path, timeout_s=10)).open_session().import_name("counter")
    report_path = cluster.scratch_directory / "report"
    if IS_CONTROL:
        report_path.write_text(json.dumps(time_call(counter)))
    elif child := os.fork():
        cleanups.callback(os.waitpid, child, 0)
        cleanups.callback(os.kill, child, signal.SIGKILL)
    else:
        try:
            report_path.write_text(json.dumps(time_call(counter)))
        finally:
            os._exit(0)
    report = wait_until(lambda: report_path.exists() and report_path.read_text(), 30)
    duration_s, outcome = json.loads(report) if report else (30, "no return")
    return duration_s > 9, f"the call took {duration_s:.1f} s: {outcome}; the parent then got {time_call(counter)[1]}"


run_reproduction(reproduce)
