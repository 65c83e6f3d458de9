# test: manual
"""Hands objects between three shards under upgrades, tree terminations, redeliveries and node faults.

The components check names, objects, collections, rejections and timers. This script checks exactly-once delivery,
that all work ends, that no member outlives its tree, that no node panics or refuses an item, and `recount`.
With --control there are no node faults. --plant discards a dead letter, and must fail.
"""

import argparse
import asyncio
import json
import random
import re
import time
from collections import Counter

from support import Cluster, build_module, refer_to, run_reproduction

from audit.http_client import HttpClient

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--duration", type=int, default=60)
parser.add_argument("--control", action="store_true")
parser.add_argument("--plant", action="store_true")
options, node_flags = parser.parse_known_args()
generator = random.Random(options.seed)
TRADERS = [f"trader-{index}" for index in range(6)]
counts: Counter = Counter()
violations: list[str] = []


async def run_step(client) -> None:
    path, seed = f"components/{generator.choice(TRADERS)}/call/run_step", generator.getrandbits(50)
    status, response = await client.send_once(path, {"seed": seed}, timeout_s=3)
    counts[status] += 1
    if "trapped" in str(response):
        violations.append(str(response))
    await asyncio.sleep(0.01)


async def redeliver_letters(cluster) -> None:
    trader = generator.choice(TRADERS)
    listing = await cluster.run_command("dead-letters", trader, "--json")
    letters = listing.parse_json() if listing.exit_code == 0 else []
    counts["letters"] += len(letters)
    violations.extend(str(letter) for letter in letters if "planned trap" not in letter["cause"])
    if options.plant and letters:
        await cluster.run_command("dead-letters", trader, "--discard", letters[0]["sequence"])
    await cluster.run_command("dead-letters", trader, "--redeliver-all")
    await asyncio.sleep(0.2)


async def cycle_tree(cluster, module, settings) -> None:
    seed = generator.getrandbits(50)
    name, arguments = f"tree-{seed}", {"seed": seed, "settings": settings | {"is_tree_member": True}}
    while (await cluster.run_command("inspect", name)).exit_code != 0:
        await cluster.run_command("deploy", name, module, json.dumps(arguments), "--timeout", 120)
    await asyncio.sleep(generator.random() ** 2 * 3)
    listing = await cluster.run_command("list", "--tree", name, "--json")
    members = [entry["component"] for entry in listing.parse_json()] if listing.exit_code == 0 else [name]
    await cluster.run_command("suspend", generator.choice(members))
    upgrades = asyncio.gather(
        *(cluster.run_command("upgrade", generator.choice(members), module, "--restart") for _ in range(2))
    )
    await asyncio.sleep(generator.random() * 0.3)
    await cluster.query_json("terminate", name, "--tree", "--timeout", 120)
    listing = await cluster.run_command("list", "--json")
    if listing.exit_code == 0 and len(listing.parse_json()) > len(TRADERS):
        violations.append(f"members outlived tree={name}")
    counts["trees"] += 1
    counts["members"] += len(members)
    await upgrades


async def inject_fault(cluster) -> None:
    await asyncio.sleep(generator.uniform(1, 4))
    node, fault = generator.choice(cluster.nodes), generator.choice(["kill", "pause", "partition"])
    counts[fault] += 1
    if fault == "kill":
        await cluster.stop_node(node)
    elif fault == "pause":
        cluster.pause_node(node)
    else:
        cluster.block_directions([pair for peer in cluster.nodes for pair in ((node, peer), (peer, node))])
    await asyncio.sleep(generator.uniform(0.2, 2.5))
    if fault == "kill":
        cluster.start_node(node)
    cluster.resume_node(node)
    cluster.block_directions([])
    await cluster.wait_until_healthy(30)


async def run_load(cluster, module, settings) -> None:
    client, deadline = HttpClient(cluster), time.monotonic() + options.duration

    async def repeat_action(action, *arguments) -> None:
        while time.monotonic() < deadline:
            await action(*arguments)

    actions: list[tuple] = [(run_step, client)] * 6
    actions += [(redeliver_letters, cluster), (cycle_tree, cluster, module, settings)]
    actions += [] if options.control else [(inject_fault, cluster)]
    await asyncio.gather(*(repeat_action(*action) for action in actions))
    for _ in range(40):
        reports = [await client.call_method(trader, "drain_work") for trader in TRADERS]
        totals = {key: sum(report[key] for report in reports) for key in reports[0] if key.endswith("_count")}
        if totals["pending_count"] == 0 and totals["sent_count"] == totals["received_count"]:
            break
        for trader in TRADERS:
            await cluster.run_command("dead-letters", trader, "--redeliver-all")
        await asyncio.sleep(1)
    else:
        violations.append(f"unfinished work: {totals}")
    counts.update(totals)
    violations.extend(reports[0]["violations"])
    await client.close()


def reproduce() -> tuple[bool, str]:
    modules = [build_module("object_trader", features) for features in ("", "v2")]
    cluster = Cluster(3, node_flags, shard_count=3, has_proxy=True)
    for index, trader in enumerate(TRADERS):
        cluster.deploy_component(trader, modules[index % 2], 1 + index % 3, seed=generator.getrandbits(50))
    settings = {
        "peers": [[refer_to(trader), {"$ref": f"admin:{trader}"}] for trader in TRADERS],
        "spawner": {"$ref": "spawner"},
        "modules": sorted({entry["module"] for entry in cluster.query_json("list")}),
        "is_tree_member": False,
        "depth": 0,
    }
    for trader in TRADERS:
        cluster.call_method(trader, "apply_settings", settings=settings)
    try:
        asyncio.run(run_load(cluster.inner, modules[0], settings))
    finally:
        for node in cluster.nodes:
            lines = re.findall(r".*(?:panicked|refused false).*\n.*", cluster.get_log_path(node).read_text())
            violations.extend(line for line in lines if "src/lib.rs" not in line)
        print(*violations[:10], sep="\n")
    counts["incarnations"] = sum(entry["incarnation"] for entry in cluster.query_json("list"))
    recount = cluster.run_command("recount", "--timeout", 120)
    print(recount.stdout[:1000])
    if recount.exit_code != 0:
        violations.append(f"recount: {recount.stderr[:1000]}")
    return bool(violations), f"{dict(counts)} {violations[:5]}"


run_reproduction(reproduce)
