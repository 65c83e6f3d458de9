# test: manual
"""Proofs reach escrows through monitors, results, joins and messages, during partitions, kills, pauses and upgrades.

Each escrow must see every event once, each proof after its component's messages and result, and polled timers in order.
"""

import itertools
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

SHARD_COUNT, TRADE_COUNT, ROUND_COUNT = 4, 12, 9
ROLES = ("contract", "hub", "relay", "notifier", "escrow")
PATHS = list(itertools.product((False, True), ("monitor", "result", "join")))


def is_history_valid(events, paths, delays_ms) -> bool:
    expected_events = ["result", "payment", "contract proof in message", "relay message"]
    expected_events += [f"{'relay' if is_relay else 'contract'} proof in {path}" for is_relay, path in paths]
    if sorted(events) != sorted(expected_events + [f"timer {delay_ms}" for delay_ms in delays_ms]):
        return False
    prerequisites = {
        "contract proof": {"result", "payment"},
        "relay message": {"contract proof in message"},
        "relay proof": {"relay message"},
    }
    polled_timers = [f"timer {delay_ms}" for delay_ms in sorted(delays_ms) if delay_ms >= 10]
    return [event for event in events if event in polled_timers] == polled_timers and all(
        prerequisites.get(event.split(" in ")[0], set()) <= set(events[:index]) for index, event in enumerate(events)
    )


def reproduce() -> tuple[bool, str]:
    seed = next((int(flag[7:]) for flag in sys.argv if flag.startswith("--seed=")), 1)
    module, violations, fault_generator = build_module("proof_relay"), [], random.Random(seed)
    cluster = Cluster(SHARD_COUNT + 1, shard_count=SHARD_COUNT, replica_count=1, has_proxy=True)
    call, shard_nodes = cluster.call_method, [shard["leader"] for shard in cluster.list_shards()][1:]

    def prepare_trade(number):
        generator, names = random.Random(seed * 10_000 + number), {role: f"{role}{number}" for role in ROLES}
        shards = {role: generator.randint(1, SHARD_COUNT) for role in ROLES}
        for role, name in names.items():
            cluster.deploy_component(name, module, shards[role])
        for role, method in (("hub", "request_answer"), ("relay", "relay_exit")):
            call(names[role], method, contract=refer_to(names["contract"]), escrow=refer_to(names["escrow"]))
        references = {
            owner: {role: sessions[shards[owner]].import_name(name) for role, name in names.items()}
            for owner in ("contract", "escrow")
        }
        delays_ms = generator.sample(range(10), 2) + generator.sample(range(10, 3000), generator.choice([0, 3, 50]))
        return names["escrow"], references, generator.sample(PATHS, generator.randint(0, len(PATHS))), delays_ms

    def run_trade(trade):
        _, references, paths, delays_ms = trade
        peers = {role: references["escrow"][role] for role in ("contract", "relay", "notifier")}
        references["escrow"]["escrow"].call("start_trade", paths=paths, delays_ms=delays_ms, **peers)
        contract, escrow = (references["contract"][role] for role in ("contract", "escrow"))
        contract.call("finish_trade", escrow=escrow, is_error=len(paths) % 2 == 0)

    def block_random_links():
        links = list(itertools.permutations(shard_nodes, 2))
        cluster.block_directions([] if IS_CONTROL else fault_generator.sample(links, fault_generator.randint(1, 3)))

    sessions = {
        shard: cluster.connect_client(node).open_session(shard=shard) for shard, node in enumerate(shard_nodes, 1)
    }
    with ThreadPoolExecutor(4) as pool:
        for round_index in range(ROUND_COUNT):
            trades = list(pool.map(prepare_trade, range(round_index * TRADE_COUNT, (round_index + 1) * TRADE_COUNT)))
            block_random_links()
            list(pool.map(run_trade, trades))
            time.sleep(fault_generator.choice([0.1, 1, 3.5, 4]))
            commands = [cluster.start_command("upgrade", escrow, module, "--restart") for escrow, *_ in trades[:3]]
            commands += [cluster.start_command("suspend", escrow) for escrow, *_ in trades[2:6]]
            time.sleep(0.5)
            for node in [] if IS_CONTROL else fault_generator.sample(shard_nodes, fault_generator.randint(0, 4)):
                is_pause = fault_generator.random() < 0.3
                (cluster.pause_node if is_pause else cluster.stop_node)(node)
                time.sleep(0.5 * is_pause)
                (cluster.resume_node if is_pause else cluster.start_node)(node)
            time.sleep(1)
            cluster.block_directions([])
            assert cluster.wait_until_healthy(60)
            assert all(command.wait(60) == 0 for command in commands)
            for escrow, *_ in trades[2:6]:
                cluster.query_json("resume", escrow)
            for escrow, _, paths, delays_ms in trades:
                wait_until(lambda: len(call(escrow, "get_events")) >= 4 + len(paths) + len(delays_ms), 20)
                if not is_history_valid(events := call(escrow, "get_events"), paths, delays_ms):
                    violations.append((escrow, events, paths, len(delays_ms)))
            print(f"{round_index=} {violations=}")
    recount = cluster.run_command("recount")
    has_panic = any("panicked" in cluster.get_log_path(node).read_text() for node in cluster.nodes)
    summary = f"{len(violations)} violations in {ROUND_COUNT * TRADE_COUNT} trades; {recount.exit_code=} {has_panic=}"
    return bool(violations or recount.exit_code or has_panic), summary


run_reproduction(reproduce)
