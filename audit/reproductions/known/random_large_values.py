# test: manual
"""Large, often equal values take every route between components, while nodes fail and components are upgraded.

Each acknowledged trade must log exactly its planned events, with intact values, ordered messages and no early timer.
Every run also plants errors in its record, and is inconclusive unless the checker reports each.
"""

import argparse
import asyncio
import random
import signal
import time
from collections import Counter, defaultdict

from support import Cluster, build_module, refer_to, run_reproduction

from audit.http_client import HttpClient

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true", help="inject no node faults")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--duration-s", type=float, default=50)
parser.add_argument("--node-count", type=int, default=3)
parser.add_argument("--faults", default="kill,term,pause,partition,one-way,kill-all")
options = parser.parse_args()
generator = random.Random(options.seed)
TRADERS = [f"trader-{index}" for index in range(6)]
EXPECTED_EVENTS = {
    **{route: ["result"] for route in ("echo", "tail_call", "follow", "pipeline", "retry")},
    **{route: [route] for route in ("error", "timer", "store", "letter")},
    "send": ["message"] * 2,
    "share": ["result"] * 2,
}
counts: Counter = Counter()
plans: list[dict] = []


def is_trade_valid(plan: dict, events: list[str]) -> bool:
    return sorted(events) == sorted(["start", *EXPECTED_EVENTS[plan["route"]]])


async def start_trade(client) -> None:
    plan = {
        "id": len(plans),
        "route": generator.choice(list(EXPECTED_EVENTS)),
        "seed": generator.randrange(generator.choice([8, 15, 10**6])),
        "peer_indexes": [generator.randrange(len(TRADERS)) for _ in range(2)],
    }
    plans.append(plan)
    path = f"components/{generator.choice(TRADERS)}/{generator.choice(['call', 'send'])}/start_trade"
    status, response = await client.send_until_answered(path, {"plan": plan}, f"trade-{plan['id']}")
    assert status == 200, response
    await asyncio.sleep(generator.random() * 0.2)


async def upgrade_trader(cluster, module) -> None:
    await cluster.query_json("upgrade", generator.choice(TRADERS), module, "--restart")
    counts["upgrades"] += 1
    await asyncio.sleep(generator.random())


async def inject_fault(cluster) -> None:
    await asyncio.sleep(generator.uniform(0.5, 2.5))
    node, fault = generator.choice(cluster.nodes), generator.choice(options.faults.split(","))
    print(f"trade_count={len(plans)} {fault=} {node=}")
    counts[fault] += 1
    stopped_nodes = {"kill": [node], "term": [node], "kill-all": cluster.nodes}.get(fault, [])
    for stopped in stopped_nodes:
        await cluster.stop_node(stopped, signal.SIGTERM if fault == "term" else signal.SIGKILL)
    if fault == "pause":
        cluster.pause_node(node)
    elif not stopped_nodes:
        links = [(node, peer) for peer in cluster.nodes if peer != node]
        cluster.block_directions(links + [link[::-1] for link in links if fault == "partition"])
    await asyncio.sleep(generator.uniform(0.2, 2.5))
    for stopped in stopped_nodes:
        cluster.start_node(stopped)
    cluster.resume_node(node)
    cluster.block_directions([])
    assert await cluster.wait_until_healthy(60), f"no recovery after {fault=}"


async def record_history(cluster, module) -> dict[int, list[str]]:
    client, deadline = HttpClient(cluster), time.monotonic() + options.duration_s
    events, lengths = defaultdict(list), Counter()

    async def repeat_action(action, *arguments) -> None:
        while time.monotonic() < deadline:
            await action(*arguments)

    actions: list[tuple] = [(start_trade, client)] * 4 + [(upgrade_trader, cluster, module)]
    actions += [] if options.control else [(inject_fault, cluster)]
    await asyncio.gather(*(repeat_action(*action) for action in actions))
    for trader in TRADERS:
        await client.call_method(trader, "start_accepting")
        await cluster.query_json("dead-letters", trader, "--redeliver-all")
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        for trader in TRADERS:
            while page := await client.call_method(trader, "read_log", start_index=lengths[trader]):
                lengths[trader] += len(page)
                deadline = time.monotonic() + 8
                for trade_id, event in page:
                    events[trade_id].append(event)
        await asyncio.sleep(0.5)
    await client.close()
    counts.update(trades=len(plans), events=lengths.total())
    return events


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("document_trader"), Cluster(options.node_count, shard_count=3, has_proxy=True)
    for index, trader in enumerate(TRADERS):
        cluster.deploy_component(trader, module, 1 + index % 3)
    for trader in TRADERS:
        cluster.call_method(trader, "set_peers", peers=list(map(refer_to, TRADERS)))
    events = asyncio.run(record_history(cluster.inner, module))
    invalid_plans = [plan for plan in plans if not is_trade_valid(plan, events[plan["id"]])]
    for plan in invalid_plans[:8]:
        print(plan, events[plan["id"]])
    valid_plan = next(plan for plan in plans if plan not in invalid_plans)
    first, *others = events[valid_plan["id"]]
    mutations = [others, [first, first, *others], [f"invalid {first}", *others]]
    assert not any(is_trade_valid(valid_plan, mutation) for mutation in mutations), "the checker missed a planted error"
    violations = Counter(plan["route"] for plan in invalid_plans)
    violations["dead letters"] = sum(entry["dead_letter_count"] for entry in cluster.query_json("list", "--all"))
    violations["recount"] = cluster.run_command("recount").exit_code
    violations["panics"] = sum(cluster.get_log_path(node).read_text().count("panicked") for node in cluster.nodes)
    return violations.total() > 0, f"violations={dict(+violations)} {dict(counts)}"


run_reproduction(reproduce)
