# test: pass
# measures latency
"""The back-off of a repeated rejection is at most 1 s, and holds no independent call.

A component runs 3,000 independent workflows. Each calls one callee 15 times in turn, and the callee answers `Err`. Later
one more workflow makes three such calls. Its back-off should be 1 ms, and is at most 1 s by the manual.
With --control the callee accepts the calls of the 3,000 workflows.
"""

import json
import time

from harness import IS_CONTROL, Cluster, build_module, exit_with_verdict

MAX_DURATION_S = 5


def run_scenario():
    module = build_module("limit_probe.rs")
    with Cluster(1, 2) as cluster:
        for shard, name in enumerate(["caller", "callee"], 1):
            cluster.run_json("deploy", name, module, "--shard", shard)

        def start_workflows(**arguments):
            cluster.run_json(
                "call", "caller", "start_workflows", json.dumps({"callee": {"$ref": "root:callee"}, **arguments})
            )

        start_workflows(worker_count=3000, step_count=15, is_valid=IS_CONTROL, is_measured=False)
        time.sleep(50)
        start_time = time.monotonic()
        start_workflows(worker_count=1, step_count=3, is_valid=False, is_measured=True)
        while time.monotonic() < start_time + 90:
            count = json.loads(cluster.send_http("POST", "/v1/components/caller/call/get_handled_count")[1])["result"]
            if count == 3:
                break
            time.sleep(0.1)
        duration_s = time.monotonic() - start_time
        return (
            duration_s > MAX_DURATION_S,
            f"the late workflow handled {count} of 3 rejections in duration_s={duration_s:.1f}",
        )


exit_with_verdict(run_scenario)
