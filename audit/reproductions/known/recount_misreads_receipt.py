# test: pass
"""`recount` must find no mismatch in a backup of a healthy cluster, whose clients send to an unresolved promise.

There is no fault. The promise is in another shard than the session. In the control it is in the same shard.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, build_module, run_reproduction

BACKUP_COUNT, SENDER_COUNT = 10, 4


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("promised_receiver"), Cluster(3, shard_count=2)
    cluster.deploy_component("receiver", module, 1 if IS_CONTROL else 2)
    (promise,) = cluster.connect_client().open_session(shard=1).import_name("receiver").call("create_target")
    is_stopping, failures = threading.Event(), []

    def send_messages():
        while not is_stopping.is_set():
            promise.send("count_message")

    with ThreadPoolExecutor(SENDER_COUNT) as pool:
        tasks = [pool.submit(send_messages) for _ in range(SENDER_COUNT)]
        try:
            for index in range(BACKUP_COUNT):
                cluster.query_json("backup", archive := cluster.scratch_directory / f"{index}.backup")
                if (result := cluster.run_command("recount", archive)).exit_code != 0:
                    failures.append(result.stdout)
        finally:
            is_stopping.set()
    for task in tasks:
        task.result()
    return bool(failures), f"the recount fails for {len(failures)} of {BACKUP_COUNT} backups: {failures[:1]}"


run_reproduction(reproduce)
