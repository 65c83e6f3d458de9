# test: manual
"""Contracts refuse, are upgraded, pay, answer and exit, while nodes fail and escrows are upgraded and suspended.

Each acknowledged trade must have exactly the planned events, in order, with the proof after the payments and the answer.
Every run also plants errors in its record, and is inconclusive unless the checker reports each.
"""

import argparse
import asyncio
import random
import re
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
ESCROWS = [f"escrow-{index}" for index in range(12)]
counts: Counter = Counter()
plans: list[dict] = []


def check_trade(plan: dict, events: list[str]) -> str | None:
    """Returns the name of the first property that `events` violates."""
    answers = ["answer busy"] * plan["refusal_count"]
    answers += [f"answer upgraded {index + 1}" for index in range(plan["upgrade_count"]) if not plan["is_retried"]]
    answers.append(f"answer {'declined' if plan['is_error'] else plan['id']}")
    payments = [f"payment {index}" for index in range(plan["pipelined_count"] + plan["direct_count"])]
    if sorted(events) != sorted(["start", "proof", *answers, *payments, *["timeout"] * bool(payments)]):
        return "exactly once"
    for prefix, expected in (("answer", answers), ("payment", payments)):
        if [event for event in events if event.startswith(prefix)] != expected:
            return f"{prefix} order"
        if expected and events.index("proof") < events.index(expected[-1]):
            return f"proof before {prefix}" if prefix == "payment" or not plan["is_joined"] else "proof before join"
    if payments and not plan["is_error"] and events.index("timeout") < events.index(answers[-1]):
        return "timeout before join" if plan["is_joined"] else "timeout before result"
    return None


def verify_checker(trades) -> None:
    plan, events = next(
        (plan, events)
        for plan, events in trades
        if plan["direct_count"] > 1 and not plan["is_error"] and not check_trade(plan, events)
    )
    mutations = [events[1:], [*events, "payment 0"]]
    mutations += [sorted(events, key=first.__ne__) for first in ("payment 1", "proof", "timeout")]
    assert all(check_trade(plan, mutation) for mutation in mutations), "the checker missed a planted error"
    counts["detected_mutations"] = len(mutations)


async def start_trade(client) -> None:
    plan = {
        "id": len(plans),
        "refusal_count": generator.choice([0, 0, 3, 9, 11, 12]),
        "upgrade_count": generator.choice([0, 0, 1, 3]),
        "pipelined_count": generator.choice([0, 0, 0, 5, 140, 400]),
        "direct_count": generator.choice([0, 0, 2, 40]),
        "loop_count": generator.choice([0, 0, 2, 12]),
        **{name: generator.random() < 0.4 for name in ("is_error", "is_retried", "is_joined")},
    }
    plans.append(plan)
    path = f"components/{generator.choice(ESCROWS)}/{generator.choice(['call', 'send'])}/start_trade"
    body = {"plan": plan, "peer_index": generator.randrange(len(ESCROWS))}
    status, response = await client.send_until_answered(path, body, f"trade-{plan['id']}")
    assert status == 200, response
    await asyncio.sleep(generator.random() * 0.4)


async def disturb_escrow(cluster, module) -> None:
    escrow = generator.choice(ESCROWS)
    if is_suspended := generator.random() < 0.4:
        await cluster.query_json("suspend", escrow)
    await cluster.query_json("upgrade", escrow, module, "--restart")
    await asyncio.sleep(generator.random() * 1.5)
    if is_suspended:
        await cluster.query_json("resume", escrow)
    counts.update(escrow_upgrades=1, suspensions=int(is_suspended))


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


async def record_history(cluster, module) -> list[tuple[dict, list[str]]]:
    client, deadline = HttpClient(cluster), time.monotonic() + options.duration_s

    async def repeat_action(action, *arguments) -> None:
        while time.monotonic() < deadline:
            await action(*arguments)

    actions: list[tuple] = [(start_trade, client)] * 4 + [(disturb_escrow, cluster, module)]
    actions += [] if options.control else [(inject_fault, cluster)]
    await asyncio.gather(*(repeat_action(*action) for action in actions))
    events, lengths, deadline = defaultdict(list), Counter(), time.monotonic() + 8
    while time.monotonic() < deadline:
        for escrow in ESCROWS:
            while page := await client.call_method(escrow, "read_log", start_index=lengths[escrow]):
                lengths[escrow] += len(page)
                deadline = time.monotonic() + 8
                for trade_id, event in page:
                    events[trade_id].append(event)
        await asyncio.sleep(0.5)
    await client.close()
    counts.update(trades=len(plans), events=lengths.total())
    counts["contract_upgrades"] = sum(plan["upgrade_count"] for plan in plans)
    return [(plan, events[plan["id"]]) for plan in plans]


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("recorded_trade"), Cluster(options.node_count, shard_count=3, has_proxy=True)
    module_hash = cluster.run_command("upload", module).stdout.strip()
    for index, escrow in enumerate(ESCROWS):
        arguments = f'{{"spawner": {{"$ref": "spawner"}}, "module": "{module_hash}"}}'
        cluster.query_json("deploy", escrow, module, arguments, "--shard", 1 + index % 3)
    for escrow in ESCROWS:
        cluster.call_method(escrow, "set_peers", peers=list(map(refer_to, ESCROWS)))
    trades, violations = asyncio.run(record_history(cluster.inner, module)), Counter()
    for plan, events in trades:
        if violation := check_trade(plan, events):
            violations[violation] += 1
            if violations[violation] <= 6:
                print(violation, plan, [event for event in events if not re.match(r"payment \d\d", event)])
    verify_checker(trades)
    violations["dead letters"] = sum(entry["dead_letter_count"] for entry in cluster.query_json("list", "--all"))
    violations["recount"] = cluster.run_command("recount").exit_code
    violations["panics"] = sum(cluster.get_log_path(node).read_text().count("panicked") for node in cluster.nodes)
    return violations.total() > 0, f"violations={dict(+violations)} {dict(counts)}"


run_reproduction(reproduce)
