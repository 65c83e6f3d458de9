# test: pass
"""An abandoned session must expire, although its leader is briefly paused once in each idle timeout.

The leader stays the same, and runs for five times the timeout. With --control it is not paused.
"""

import time

from support import IS_CONTROL, Cluster, run_reproduction

IDLE_TIMEOUT_S = 5


def reproduce() -> tuple[bool, str]:
    cluster = Cluster(1, replica_count=1)
    status, body = cluster.send_http(1, "/v1/sessions", {"idle_timeout_s": IDLE_TIMEOUT_S})
    assert status == 200 and cluster.query_json("session", "list"), body
    for _ in range(7):
        time.sleep(3.6)
        if not IS_CONTROL:
            cluster.pause_node(1)
            time.sleep(0.6)
            cluster.resume_node(1)
    sessions = cluster.query_json("session", "list")
    return bool(sessions), f"{sessions=} after 25 s of service with {IDLE_TIMEOUT_S=}"


run_reproduction(reproduce)
