# test: pass
"""A contract's proof must arrive while unrelated components keep a bounded number of jobs pending.

A coordinator has 16 pending calls to a worker in another shard. Each result follows that of the previous call, and each
completion starts another call. In the control every result follows the first one.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

PROOF_TIMEOUT_S = next((int(flag[12:]) for flag in sys.argv if flag.startswith("--timeout-s=")), 30)
WINDOW_LENGTH = next((int(flag[9:]) for flag in sys.argv if flag.startswith("--window=")), 16)


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("job_pipeline"), Cluster(shard_count=3)
    for name, shard in {"contract": 1, "escrow": 1, "coordinator": 2, "worker": 3}.items():
        cluster.deploy_component(name, module, shard)
    jobs = {"worker": refer_to("worker"), "window_length": WINDOW_LENGTH, "is_chained": not IS_CONTROL}
    cluster.call_method("coordinator", "start_jobs", **jobs)
    assert wait_until(lambda: cluster.call_method("coordinator", "get_job_count") > 2 * WINDOW_LENGTH, 60)

    def has_proof() -> bool:
        return "proof" in cluster.call_method("escrow", "get_events")

    cluster.call_method("escrow", "start_trade", contract=refer_to("contract"))
    start_s = time.monotonic()
    is_withheld = not wait_until(has_proof, PROOF_TIMEOUT_S, 0.25)
    waited_s = time.monotonic() - start_s
    job_count, is_healthy = cluster.call_method("coordinator", "get_job_count"), cluster.wait_until_healthy(10)
    cluster.call_method("coordinator", "stop_jobs")
    stop_s = time.monotonic()
    assert wait_until(has_proof, 60)
    after_stop_s = time.monotonic() - stop_s
    return is_withheld, f"{is_withheld=} {waited_s=:.1f} {job_count=} {is_healthy=} {after_stop_s=:.1f}"


run_reproduction(reproduce)
