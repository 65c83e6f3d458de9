# test: manual
"""Contracts settle trades by `Decision` during upgrades, terminations, kills and pauses. Exit records are collected at once.

Both escrows must get the verdict that the contract reported. A proof must name a terminated contract, and follow a commit.
"""

import collections
import contextlib
import itertools
import random
import sys
import threading
import time

from support import Cluster, build_module, run_reproduction, wait_until
from vatwork.errors import RejectionError

from audit.verdict import log_event

DURATION_S = 60
ESCROW_SHARDS = {"buyer": 1, "seller": 2}


def reproduce() -> tuple[bool, str]:
    seed = int(sys.argv[1]) if sys.argv[1:] else 0
    module, cluster = build_module("decision_trades"), Cluster(3, ["--exit-retention-s", "0"], shard_count=3)
    for name, shard in ESCROW_SHARDS.items():
        cluster.deploy_component(name, module, shard)
    client, end_s = cluster.connect_client(), time.monotonic() + DURATION_S
    trade_ids, calls, ended_contracts, counts = itertools.count(), {}, set(), collections.Counter()

    def run_contracts(worker: int) -> None:
        generator, session = random.Random(f"{seed} {worker}"), client.open_session(shard=worker % 3 + 1)
        escrows = {name: session.import_name(name) for name in ESCROW_SHARDS}
        for index in itertools.takewhile(lambda _: time.monotonic() < end_s, itertools.count()):
            name, ending = f"contract-{worker}-{index}", generator.choice(["terminate", "exit", "upgrade"])
            if cluster.run_command("deploy", name, module, "--shard", generator.randint(1, 3)).exit_code != 0:
                continue
            contract = session.import_name(name)
            if ending != "upgrade":
                ended_contracts.add(name)
            flags = [module, "--restart"] if ending == "upgrade" else []
            process = cluster.start_command(ending, name, *flags) if ending != "exit" else None
            for trade_index in range(60):
                trade_id, timeout_ms = next(trade_ids), generator.choice([None, 0, 5, 20, 50, 200, 2000])
                exits = ending == "exit" and trade_index == 40
                call = contract.start_call("settle_trade", id=trade_id, **escrows, timeout_ms=timeout_ms, exits=exits)
                calls[trade_id] = name, call
                time.sleep(0.005)
            if process:
                counts[f"{ending} exit_code={process.wait()}"] += 1

    threads = [threading.Thread(target=run_contracts, args=(worker,)) for worker in range(3)]
    generator = random.Random(seed)
    for thread in threads:
        thread.start()
    while time.monotonic() < end_s:
        time.sleep(3)
        fault, node = generator.choice(["kill", "pause", "upgrade"]), generator.choice(cluster.nodes)
        counts[fault] += 1
        if fault == "kill":
            cluster.stop_node(node)
            time.sleep(1)
            cluster.start_node(node)
        elif fault == "pause":
            cluster.pause_node(node)
            time.sleep(2)
            cluster.resume_node(node)
        else:
            cluster.run_command("upgrade", generator.choice(list(ESCROW_SHARDS)), module, "--restart")
    for thread in threads:
        thread.join()
    commits = {}
    for trade_id, (_, call) in calls.items():
        with contextlib.suppress(RejectionError):
            commits[trade_id] = call.wait_for_result(60)

    def find_violations() -> list[str]:
        events = collections.defaultdict(dict)
        for name in ESCROW_SHARDS:
            for trade_id, event in cluster.call_method(name, "list_events"):
                events[trade_id].setdefault(name, []).append(event)
        violations = []
        for trade_id, (contract, _) in calls.items():
            legs, commit = list(events[trade_id].values()), f"Committed({trade_id})"
            is_committed = commits.get(trade_id, any(commit in leg for leg in legs))
            expected = ["lock", commit if is_committed else "Aborted", *["proof"] * (contract in ended_contracts)]
            # An abort by termination is not a result of the contract, so it can follow the proof.
            normalize = list if is_committed else sorted
            if any(normalize(leg) != normalize(expected) for leg in legs) or (is_committed and len(legs) != 2):
                violations.append(f"{trade_id=} {contract=} {legs=} {expected=}")
        return violations

    wait_until(lambda: not find_violations(), 30, 1)
    violations, recount = find_violations(), cluster.run_command("recount")
    log_event(f"{recount} {counts} results={collections.Counter(commits.values())}")
    return bool(violations) or recount.exit_code != 0, f"{len(violations)} of {len(calls)} trades: {violations[:5]}"


run_reproduction(reproduce)
