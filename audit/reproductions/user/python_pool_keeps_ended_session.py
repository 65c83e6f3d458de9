# test: fail
# known issue: Hangs and crashes
# trigger: A session of Python's `SessionPool` ends, or `stream read` has a backlog on a link of 5 Mbit/s
# effect: The pool fails for good. The read makes no progress.
# avoid: Create a new pool. Read with `--follow`.
"""After its session has ended, Python's `SessionPool` fails for ever, even for a new `follow_name`.

A restore or a forced recovery ends sessions; here `vatwork session close` does. The control ends none.
"""

import time

from releases import IS_CONTROL, Cluster, deploy_accounts, run_reproduction
from vatwork import SessionPool, errors


def reproduce():
    cluster = Cluster(3)
    [name] = deploy_accounts(cluster, 1)
    pool = SessionPool(cluster.connect_client())
    assert pool.follow_name(name).call("get_release") == 1
    for session in [] if IS_CONTROL else cluster.query_json("session", "list"):
        cluster.run_command("session", "close", session["session"])
    failures = []
    for _ in range(5):
        try:
            pool.follow_name(name).call("get_release")
        except errors.VatworkError as error:
            failures.append(repr(error))
        time.sleep(1)
    return len(failures) == 5, f"failure_count={len(failures)} of 5 new `follow_name` calls: {failures[-1:]}"


run_reproduction(reproduce)
