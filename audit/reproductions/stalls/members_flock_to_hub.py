# test: fail
# known issue: Hangs and crashes
# trigger: Hundreds of components have recently exchanged messages with one hub
# effect: They move into its shard, whose deliveries fall to a twentieth.
# avoid: Run `vatwork cluster placement off`.
# measures latency
"""Members that no longer talk to a hub must not stall its shard by moving into it.

Nodes 1 to 3 replicate the hub's shard, which has the worker of node 1 to itself and serves an open-loop load. The
members are in 64 shards of nodes 4 to 6. Each phase sends them messages from the hub for 7 s, waits for 4 s, and then
only lets a client call them. The first phase has automatic placement off, and the second on, except with `--control`.
"""

import itertools
import time

from harness import (
    IS_CONTROL,
    IS_VERBOSE,
    Cluster,
    build_member_module,
    deploy_hub,
    exit_with_verdict,
    format_figures,
    get_parameter,
    log_event,
    require_cores,
    start_pinned_counter_load,
    summarize_series,
)  # fmt: skip
from vatwork import Client

SOURCE_COUNT, MEMBER_COUNT = get_parameter("source_count", 64), get_parameter("member_count", 640)
PERMIT_COUNT, WATCH_COUNT = get_parameter("permit_count", 600), get_parameter("watch_count", 80)
RATE, MEMBER_CALL_RATE = get_parameter("rate", 3000), get_parameter("member_call_rate", 300)
CONTACT_S, SILENCE_S, CALL_TIMES_S = 7, 4, {"control": 8, "trial": get_parameter("trial_s", 20)}
MIN_LATENCY_RATIO = 5


def run_phase(hub, members, call_s):
    """Returns the time at which the client's calls began."""
    deadline = time.monotonic() + CONTACT_S
    while time.monotonic() < deadline:
        hub.call("notify_members")
        time.sleep(0.25)
    time.sleep(SILENCE_S)
    start_s, calls = time.monotonic(), []
    for index, member in enumerate(itertools.islice(itertools.cycle(members), call_s * MEMBER_CALL_RATE)):
        time.sleep(max(0, start_s + index / MEMBER_CALL_RATE - time.monotonic()))
        calls.append(member.start_call("count_call"))
    for call in calls:
        call.wait_for_result()
    return start_s


def run_scenario():
    require_cores(6)
    module, phases = build_member_module(), {}
    with Cluster([[0], [1], [1], [2, 3, 4], [2, 3, 4], [2, 3, 4]], 2 * SOURCE_COUNT) as cluster:
        leaders = cluster.get_initial_leaders()
        hub_shard = min(shard for shard, node in leaders.items() if node == 1)
        sources = [shard for shard, node in leaders.items() if node > 3]
        cluster.run_json("cluster", "placement", "off")
        with Client(cluster.config_path) as client, client.open_session(shard=sources[0]) as session:
            setup_session = client.open_session(shard=hub_shard)
            shards = list(itertools.islice(itertools.cycle(sources[1:]), MEMBER_COUNT))
            hub, members = deploy_hub(cluster, setup_session, module, hub_shard, shards)
            arguments = {"permit_count": PERMIT_COUNT, "watch_count": WATCH_COUNT}
            for call in [hub.start_call("issue_permits", member=member, **arguments) for member in members]:
                call.wait_for_result()
            # A session in another shard, like one that follows moves, does not count for staying.
            members = session.import_name("hub").call("list_members")
            cluster.run_json("cluster", "drain-shard", *(set(leaders) - {hub_shard, *sources}))
            duration_s = sum(CONTACT_S + SILENCE_S + call_s + 1 for call_s in CALL_TIMES_S.values())
            bench = start_pinned_counter_load(cluster, [5], hub_shard, "--rate", RATE, "--duration", duration_s)
            origin_s = bench.wait_for_step("Measuring")
            cluster.start_sampler()
            for name, call_s in CALL_TIMES_S.items():
                if name == "trial" and not IS_CONTROL:
                    cluster.run_json("cluster", "placement", "on")
                log_event(f"starting phase={name}")
                phases[name] = run_phase(hub, members, call_s)
            report = bench.wait_for_report()
        results = {}
        for name, start_s in phases.items():
            end_s = start_s + CALL_TIMES_S[name] + 1
            intervals = cluster.list_intervals(start_s - 1, end_s)
            if any(interval.get_leaders().get(hub_shard) != 1 for interval in intervals):
                raise RuntimeError(f"shard={hub_shard} changed its leader in phase={name}")
            results[name] = {
                **summarize_series(report, start_s - origin_s, end_s - origin_s),
                "shard_refusal_count": sum(i.get_increase("shard_overload_refusal_count") for i in intervals),
                "move_count": sum(i.get_increase("shard_move_count", sources) for i in intervals),
                "max_moves_per_s": max(i.get_rate("shard_move_count", sources) for i in intervals),
                "min_deliveries_per_s": min(i.get_rate("shard_message_count", [hub_shard]) for i in intervals),
                "max_worker_busy_percent": max(i.get_rate("worker_busy_us_total", node=1) / 1e4 for i in intervals),
            }
            log_event(f"{name}: {format_figures(results[name])}")
            for i in intervals if IS_VERBOSE else []:
                print(
                    f"  time_s={i.end_s - start_s:4.1f} arrivals={i.get_increase('shard_move_count', sources):3.0f}"
                    f" departures={i.get_increase('shard_move_count', [hub_shard]):.0f}"
                    f" aborts={i.get_increase('shard_aborted_move_count'):.0f}"
                    f" deliveries={i.get_rate('shard_message_count', [hub_shard]):5.0f}"
                    f" refusals={i.get_increase('shard_overload_refusal_count'):4.0f}"
                    f" load_percent={i.get_value('shard_load_percent', [hub_shard]):.0f}"
                    f" busy_percents={[round(i.get_rate('worker_busy_us_total', node=n) / 1e4) for n in cluster.nodes]}"
                )
    control, trial = results["control"], results["trial"]
    if control["refusal_count"]:
        raise RuntimeError(f"the control phase was overloaded: {format_figures(control)}")
    ratio = trial["max_ms"] / control["max_ms"]
    return trial[
        "refusal_count"
    ] > 0 and ratio >= MIN_LATENCY_RATIO, f"latency_ratio={ratio:.1f} {format_figures(trial)}"


exit_with_verdict(run_scenario)
