# test: fail
# known issue: Hangs and crashes
# trigger: A shard is overloaded for about a second
# effect: Callers wait 3 to 5 s, mostly for their own window.
# avoid: Leave more headroom.
# measures latency
"""An overload of about a second must not cost a caller several times its length.

One node with one shard serves one market of `bench settlement`, at under half of its capacity. The first step is the
control. In each later step the node runs at a tenth of its speed for 1.2 s, unless the script has `--control`.
`run_s=0` stops it completely instead. A queue alone would delay no call by much more than those 1.2 s.
"""

import statistics
import time

from harness import (
    IS_CONTROL,
    IS_VERBOSE,
    Cluster,
    exit_with_verdict,
    format_figures,
    get_parameter,
    log_event,
    require_cores,
    start_market_load,
)  # fmt: skip

OVERLOAD_S, RUN_S = get_parameter("overload_s", 1.2), get_parameter("run_s", 0.005)
STOP_S = 0.045 if RUN_S else OVERLOAD_S
RATE, STEP_S, STEP_COUNT, WARM_UP_S = get_parameter("rate", 7000), 10, 5, 2
MIN_LATENCY_RATIO, MAX_CONTROL_BUSY_PERCENT = 2.5, 80


def run_scenario():
    require_cores(2)
    with Cluster([[0]], 1, replica_count=1) as cluster:
        cluster.start_sampler(0.5)
        bench, start_times_s, steps = start_market_load(cluster, [1], 1, RATE, STEP_COUNT, STEP_S), [], []
        origin_s = bench.wait_for_step("Warming") + WARM_UP_S
        for index in range(STEP_COUNT):
            time.sleep(max(0, origin_s + index * STEP_S + 1 - time.monotonic()))
            start_times_s.append(time.monotonic())
            if index and not IS_CONTROL:
                cluster.throttle_node(1, STOP_S, RUN_S, OVERLOAD_S)
        report = bench.wait_for_report()
    for index, (start_s, figures) in enumerate(zip(start_times_s, report["ramp"], strict=True)):
        intervals = cluster.list_intervals(start_s - 1, start_s + STEP_S - 1)
        refusing = [i for i in intervals if i.get_increase("shard_overload_refusal_count")]
        busy_percents = [round(i.get_rate("worker_busy_us_total") / 1e4) for i in intervals]
        steps.append({
            "max_ms": float(figures["max_ms"]),
            "shard_refusal_count": sum(i.get_increase("shard_overload_refusal_count") for i in refusing),
            "last_shard_refusal_ms": 1000 * (refusing[-1].end_s - start_s) if refusing else 0.0,
            "busy_percent": statistics.median_low(busy_percents),
        })  # fmt: skip
        log_event(f"step={index} {format_figures(steps[-1])}")
        if IS_VERBOSE:
            print("  deliveries_per_s:", *(round(i.get_rate("shard_message_count")) for i in intervals))
            print("  busy_percents:", *busy_percents)
    if steps[0]["shard_refusal_count"] or max(step["busy_percent"] for step in steps) > MAX_CONTROL_BUSY_PERCENT:
        raise RuntimeError(f"rate={RATE} is too high for this machine: {format_figures(steps[0])}")
    figures = {
        "median_max_ms": statistics.median(step["max_ms"] for step in steps[1:]),
        "control_max_ms": steps[0]["max_ms"],
        "refusal_count": report["overload_refusal_count"],
        "shard_refusal_count": sum(step["shard_refusal_count"] for step in steps),
        "accepted_attempt_max_ms": float(report["accepted_attempts"]["max_ms"]),
    }
    ratio = figures["median_max_ms"] / (1000 * OVERLOAD_S)
    return figures[
        "refusal_count"
    ] > 0 and ratio >= MIN_LATENCY_RATIO, f"latency_ratio={ratio:.1f} {format_figures(figures)}"


exit_with_verdict(run_scenario)
