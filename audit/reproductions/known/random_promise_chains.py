# test: manual
"""Random chains of followers, retried calls, fan-outs and backlogs, while nodes are killed and paused.

Each escrow must see every numbered message in order, and the payment and the result before the contract's proof.
"""

import itertools
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

SHARD_COUNT, TRADE_COUNT, ROUND_COUNT = 4, 8, 12


def reproduce():
    module, cluster, violations = build_module("trader"), Cluster(shard_count=SHARD_COUNT), []
    seed = next((int(flag[7:]) for flag in sys.argv if flag.startswith("--seed=")), 1)
    call, fault_generator = cluster.call_method, random.Random(f"faults {seed}")

    def prepare_trade(number):
        generator = random.Random(seed * 10_000 + number)
        names = [f"t{number}-{index}" for index in range(generator.randint(2, 5))]
        shards = [generator.randint(1, SHARD_COUNT) for _ in names]
        for name, shard in zip(names, shards, strict=True):
            cluster.deploy_component(name, module, shard)
        contract, escrow, steps = names[0], names[-1], [shards]
        call(contract, "create_result")
        for source, name in itertools.pairwise(names):
            watcher_count, kind = generator.choice([0, 0, 200, 5000]), generator.choice(["call", "retry", "share"])
            steps.append((watcher_count, kind))
            call(source, "add_watchers", watcher_count=watcher_count)
            if kind == "share":
                call(source, "share_result", receiver=refer_to(name))
            else:
                call(name, "request_result", source=refer_to(source), is_retried=kind == "retry")
        call(escrow, "monitor_peer", peer=refer_to(contract))
        call(escrow, "watch_result")
        item_count, direct_count = generator.choice([0, 17, 300, 2000]), generator.choice([0, 3, 300])
        call(contract, "pipeline_items", item_count=item_count)
        for name in names:
            if generator.random() < 0.2:
                cluster.query_json("upgrade", name, module, "--restart")
        return contract, escrow, item_count, direct_count, steps, generator.random() * 0.5

    def finish_trade(trade):
        contract, escrow, _, direct_count, _, delay_s = trade
        time.sleep(delay_s)
        arguments = {"escrow": refer_to(escrow), "direct_count": direct_count, "exits": True}
        return cluster.run_command("call", contract, "finish_trade", json.dumps(arguments))

    def inject_fault(is_pause):
        time.sleep(0.1 + fault_generator.random() * 0.5)
        nodes = fault_generator.sample(cluster.nodes, fault_generator.choice([1, 1, 3]))
        for node in nodes:
            (cluster.pause_node if is_pause else cluster.stop_node)(node)
        time.sleep(fault_generator.uniform(0.5, 4) if is_pause else 0)
        for node in nodes:
            (cluster.resume_node if is_pause else cluster.start_node)(node)

    with ThreadPoolExecutor(TRADE_COUNT + 1) as pool:
        for round_index in range(ROUND_COUNT):
            trades = list(pool.map(prepare_trade, range(round_index * TRADE_COUNT, (round_index + 1) * TRADE_COUNT)))
            time.sleep(1)
            fault = None if IS_CONTROL else pool.submit(inject_fault, is_pause=round_index % 3 == 2)
            list(pool.map(finish_trade, trades))
            if fault:
                fault.result()
            assert cluster.wait_until_healthy(60)
            for _, escrow, item_count, direct_count, steps, _ in trades:
                wait_until(lambda: len(call(escrow, "get_events")) >= 3, 20)
                events, received_count = call(escrow, "get_events"), call(escrow, "get_received_count")
                if sorted(events[:2]) + events[2:] != ["payment", "result", "proof"] or (
                    received_count != item_count + direct_count
                ):
                    violations.append((escrow, events, received_count, item_count, direct_count, steps))
            print(f"{round_index=} {violations=}")
    recount = cluster.run_command("recount")
    print(recount)
    summary = f"{len(violations)} violations in {ROUND_COUNT * TRADE_COUNT} trades; {recount.exit_code=}"
    return violations or recount.exit_code, summary


run_reproduction(reproduce)
