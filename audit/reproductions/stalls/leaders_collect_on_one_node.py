# test: fail
# known issue: Hangs and crashes
# trigger: Two of three nodes are slow for under a second
# effect: The third then leads every shard, and calls take 13 to 27 s while the others idle.
# avoid: Restart that node.
# measures latency
"""Two short starvations must not leave one saturated node with every shard, beside two idle ones.

Three nodes have a core and a shard each, under an open-loop load at a share of their measured peak. After a control
period, the script starves node 1 and then node 2, each for 0.6 s, unless it has `--control`. No fault follows.
`observation_s=135 peak_share=0.12` also shows when the shards return, and `repeat_s=60` repeats the starvation.
"""

import collections
import statistics
import time

from harness import (
    IS_CONTROL,
    IS_VERBOSE,
    Bench,
    Cluster,
    exit_with_verdict,
    format_figures,
    get_parameter,
    log_event,
    require_cores,
    summarize_series,
)  # fmt: skip

PEAK_SHARE, STARVATION_S, CYCLE_S = get_parameter("peak_share", 0.36), 0.6, 0.03
CONTROL_S, RECOVERY_S, OBSERVATION_S = 10, 8, get_parameter("observation_s", 20)
REPEAT_S, MIN_LATENCY_RATIO, MIN_REFUSAL_RATIO = get_parameter("repeat_s", 1000), 3, 10
NODE_CORES, GENERATOR_CORES = [[0], [1], [2]], [3, 4, 5]
WORKLOAD = ["call", "--scale", 0.1, "--distribution", "uniform", "--seed", 1]


def measure_peak_rate():
    with Cluster(NODE_CORES, 3) as cluster:
        bench = Bench(cluster, GENERATOR_CORES, *WORKLOAD, "--concurrency", 1024, "--warmup", 2, "--duration", 8)
        return bench.wait_for_report()["messages_per_second"]


def summarize_period(cluster, report, origin_s, start_s, end_s):
    intervals = cluster.list_intervals(origin_s + start_s, origin_s + end_s)
    leader_counts = [max(collections.Counter(i.get_leaders().values()).values(), default=0) for i in intervals]
    busy_percents = [
        round(statistics.median(i.get_rate("worker_busy_us_total", node=node) / 1e4 for i in intervals))
        for node in cluster.nodes
    ]
    return {
        **summarize_series(report, start_s, end_s),
        "shard_refusal_count": sum(i.get_increase("shard_overload_refusal_count") for i in intervals),
        "max_shards_per_node": statistics.median_low(leader_counts),
        "busy_percents": "/".join(map(str, busy_percents)),
    }


def run_scenario():
    require_cores(6)
    rate, duration_s = int(PEAK_SHARE * measure_peak_rate()), CONTROL_S + RECOVERY_S + OBSERVATION_S
    log_event(f"rate={rate}")
    with Cluster(NODE_CORES, 3) as cluster:
        # Moves would otherwise change the shards' loads.
        cluster.run_json("cluster", "placement", "off")
        cluster.start_sampler()
        bench = Bench(cluster, GENERATOR_CORES, *WORKLOAD, "--rate", rate, "--warmup", 3, "--duration", duration_s)
        origin_s = bench.wait_for_step("Measuring")
        for start_s in [] if IS_CONTROL else range(CONTROL_S + 1, duration_s, REPEAT_S):
            time.sleep(max(0, origin_s + start_s - time.monotonic()))
            for node in (1, 2):
                cluster.throttle_node(node, CYCLE_S, CYCLE_S, STARVATION_S)
                time.sleep(1)
        report = bench.wait_for_report(duration_s + 60)
        control = summarize_period(cluster, report, origin_s, 0, CONTROL_S)
        trial = summarize_period(cluster, report, origin_s, CONTROL_S + RECOVERY_S, duration_s)
        leaders = None
        for interval in cluster.list_intervals(origin_s, origin_s + duration_s):
            if leaders != (leaders := interval.get_leaders()):
                log_event(f"time_s={interval.end_s - origin_s:.0f} leaders={dict(sorted(leaders.items()))}")
        for node in cluster.nodes if IS_VERBOSE else []:
            print(
                f"node={node}", *(line for line in cluster.read_log(node).splitlines() if "starved" in line), sep="\n  "
            )
    log_event(f"control: {format_figures(control)}")
    log_event(f"trial: {format_figures(trial)}")
    if control["max_shards_per_node"] > 1:
        raise RuntimeError(f"the leaders changed in the control period: {format_figures(control)}")
    latency_ratio = trial["max_ms"] / control["max_ms"]
    has_stall = (
        latency_ratio >= MIN_LATENCY_RATIO and trial["refusal_count"] > MIN_REFUSAL_RATIO * control["refusal_count"]
    )
    if trial["max_shards_per_node"] == 3 and not has_stall:
        raise RuntimeError(f"one node led every shard, but had no stall: {format_figures(trial)}")
    return trial["max_shards_per_node"] > 1 and has_stall, f"latency_ratio={latency_ratio:.1f} {format_figures(trial)}"


exit_with_verdict(run_scenario)
