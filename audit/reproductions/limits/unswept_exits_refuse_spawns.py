# test: fail
# known issue: Hangs and crashes
# trigger: Short-lived children saturate their shard for about 45 s
# effect: Spawns fail at `max_descendant_count`, with few live descendants.
# avoid: Pace the spawns.
"""Only live descendants may count toward a root's limit of 65,536 in a shard.

A spawner keeps 24 short jobs alive, which saturates its shard. No spawn may fail. The control waits 20 ms before it
replaces a job, so the shard has idle time.
"""

import time

from support import IS_CONTROL, Cluster, build_module, log_event, run_reproduction

CONCURRENCY, TIMEOUT_S = 24, 240
DELAY_MS, JOB_COUNT = (20, 80_000) if IS_CONTROL else (0, 500_000)


def reproduce():
    module, cluster = build_module("job_spawner"), Cluster(3, shard_count=1)
    arguments = {"spawner": {"$ref": "spawner"}, "module": cluster.deploy_component("spawner", module)["module"]}
    cluster.call_method("spawner", "start_jobs", **arguments, concurrency=CONCURRENCY, delay_ms=DELAY_MS)
    deadline, finished_count, failure_count = time.monotonic() + TIMEOUT_S, 0, 0
    while finished_count < JOB_COUNT and not failure_count:
        assert time.monotonic() < deadline, f"only {finished_count=} after {TIMEOUT_S=}"
        time.sleep(5)
        finished_count, failure_count, first_failure = cluster.call_method("spawner", "get_progress")
        sweep_count = cluster.sum_metric("vatwork_shard_pending_sweep_count")
        log_event(f"{finished_count=} {failure_count=} {sweep_count=} rss_mib={cluster.list_rss_mib()}")
    return failure_count, f"at most {CONCURRENCY} live jobs: {finished_count=} {failure_count=} {first_failure=}"


run_reproduction(reproduce)
