# test: fail
# known issue: Hangs and crashes
# trigger: A saturated shard sheds components
# effect: The exports take up to half of its throughput for seconds.
# avoid: Run `vatwork cluster placement off`.
# measures latency
"""Shedding must not lower the throughput of a saturated shard, and its moves must end.

Two equal clusters each have one market of `bench settlement` in one shard of node 1, and idle shards on nodes 2 and 3.
A fixed number of calls in flight keeps that shard saturated. Both nodes 1 take equal turns on one core, so the
machine's noise affects them alike. The reference cluster has automatic placement off. The trial cluster has it on,
except with `--control`. One replica excludes handovers for starvation.
"""

import contextlib
import sys
from pathlib import Path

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
)  # fmt: skip

CONCURRENCY, DURATION_S = get_parameter("concurrency", 192), get_parameter("duration_s", 60)
SHARD_COUNT, HOT_SHARD, WARM_UP_S = get_parameter("shard_count", 24), 1, 10
WINDOW_COUNT, MAX_THROUGHPUT_RATIO, MIN_LOAD_PERCENT = 3, 0.7, 72


def start_load(cluster, core_index):
    size_flags = ["--scale", 0.04, "--hub-placement", HOT_SHARD, "--seed", 1]
    load_flags = ["--concurrency", CONCURRENCY, "--warmup", WARM_UP_S, "--duration", DURATION_S]
    # The workload's upgrades cannot be omitted. With these flags they take about a second.
    upgrade_flags = ["--retry", "durable-resolver", "--hub-references", "durable", "--upload-early"]
    return Bench(cluster, [core_index], "settlement", *size_flags, *load_flags, *upgrade_flags)


def run_scenario():
    require_cores(6)
    with contextlib.ExitStack() as stack:
        clusters, benches = {}, {}
        for name, node_cores in {"reference": [[0, 1], [1], [1]], "trial": [[2, 5], [2], [2]]}.items():
            cluster = clusters[name] = stack.enter_context(Cluster(node_cores, SHARD_COUNT, replica_count=1))
            cluster.run_json("cluster", "placement", "off")
            cluster.run_json("cluster", "drain-shard", *(set(cluster.get_initial_leaders()) - {HOT_SHARD}))
            cluster.start_sampler()
        for core_index, (name, cluster) in enumerate(clusters.items(), 3):
            benches[name] = start_load(cluster, core_index)
        for name, cluster in clusters.items():
            benches[name].wait_for_step("Warming")
            shards = [shard for shard, node in cluster.get_initial_leaders().items() if node != 1]
            cluster.run_json("cluster", "undrain-shard", *shards)
            cluster.pin_node(1, 0)
        trial = clusters["trial"]
        if not IS_CONTROL:
            trial.run_json("cluster", "placement", "on")
        process_ids = [cluster.processes[1].pid for cluster in clusters.values()]
        trial.start_helper(
            [5], sys.executable, Path(__file__).parent / "throttle.py", WARM_UP_S + DURATION_S, *process_ids
        )
        start_s = benches["trial"].wait_for_step("Measuring")
        results, intervals = {}, {}
        for name, cluster in clusters.items():
            report = benches[name].wait_for_report()
            intervals[name] = cluster.list_intervals(start_s, start_s + DURATION_S - 2)
            results[name] = {
                "messages_per_s": float(report["messages_per_second"]),
                "refusal_count": report["overload_refusal_count"],
                "max_ms": float(report["max_ms"]),
                "departure_count": sum(i.get_increase("shard_move_count", [HOT_SHARD]) for i in intervals[name]),
                "move_count": sum(i.get_increase("shard_move_count") for i in intervals[name]),
                "load_percent": intervals[name][5].get_value("shard_load_percent", [HOT_SHARD]),
            }
            log_event(f"{name}: {format_figures(results[name])}")
    pairs = list(zip(*intervals.values(), strict=False))
    for pair in pairs if IS_VERBOSE else []:
        columns = [
            f"deliveries={i.get_rate('shard_message_count', [HOT_SHARD]):5.0f}/{i.get_rate('shard_message_count'):5.0f}"
            f" load={i.get_value('shard_load_percent', [HOT_SHARD]):2.0f}"
            f" busy={i.get_rate('worker_busy_us_total', node=1) / 1e4:3.0f}"
            f" refusals={i.get_increase('shard_overload_refusal_count'):3.0f}"
            f" moves={i.get_increase('shard_move_count', [HOT_SHARD]):2.0f}/{i.get_increase('shard_move_count'):2.0f}"
            for i in pair
        ]
        print(f"  time_s={pair[0].end_s - start_s:2.0f}", " | ".join(columns))

    def compute_ratio(window):
        reference_rate, trial_rate = (
            sum(i.get_rate("shard_message_count") for i in side) for side in zip(*window, strict=False)
        )
        return trial_rate / reference_rate

    if results["reference"]["load_percent"] < MIN_LOAD_PERCENT:
        raise RuntimeError(f"the reference was not saturated: {format_figures(results['reference'])}")
    min_ratio = min(compute_ratio(pairs[index : index + WINDOW_COUNT]) for index in range(len(pairs) - WINDOW_COUNT))
    has_bug = results["trial"]["departure_count"] > 0 and min_ratio <= MAX_THROUGHPUT_RATIO
    return has_bug, (
        f"min_throughput_ratio={min_ratio:.2f} final_throughput_ratio={compute_ratio(pairs[-10:]):.2f}"
        f" reference_refusal_count={results['reference']['refusal_count']} {format_figures(results['trial'])}"
    )


exit_with_verdict(run_scenario)
