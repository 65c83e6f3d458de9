# test: manual
"""Runs random promise graphs and credit cycles across three shards, under node faults and upgrades.

A promise must be rejected if and only if it reaches a cycle, and notify once. Every token must arrive once and in order.
"""

import argparse
import random
import signal
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support import Cluster, build_module, refer_to, run_reproduction

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true", help="inject no node faults")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--duration-s", type=float, default=50)
parser.add_argument("--modes", default="0,1,2,3", help="tokens in messages, handlers, timers, or all three")
parser.add_argument("--depth", type=int, default=15)
parser.add_argument("--byte-count", type=int, default=0)
options = parser.parse_args()
COMPONENT_COUNT = 6


def inject_faults(cluster, end_s):
    generator, counts = random.Random(options.seed), Counter()
    while not options.control and time.monotonic() < end_s:
        time.sleep(generator.uniform(0.5, 2))
        kind = generator.choice(["kill", "term", "pause", "cut", "kill-all", "wipe"])
        node = cluster.get_shard_status(generator.randint(1, 3))["leader"]
        counts[kind] += 1
        if kind == "pause":
            cluster.pause_node(node)
            time.sleep(2)
            cluster.resume_node(node)
        elif kind == "cut":
            cluster.partition_nodes([node])
            time.sleep(2)
            cluster.block_directions([])
        else:
            nodes = cluster.nodes if kind == "kill-all" else [node]
            for stopped in nodes:
                cluster.stop_node(stopped, signal.SIGTERM if kind == "term" else signal.SIGKILL)
            if kind == "wipe":
                cluster.wipe_node(node)
            time.sleep(1)
            for stopped in nodes:
                cluster.start_node(stopped)
        assert cluster.wait_until_healthy(90), f"the cluster is unhealthy after {kind=}: {cluster.print_status()}"
    return counts


def upgrade_components(cluster, module, end_s):
    generator, count = random.Random(options.seed), 0
    while time.monotonic() < end_s:
        count += (
            cluster.run_command("upgrade", f"n{generator.randrange(COMPONENT_COUNT)}", module, "--restart").exit_code
            == 0
        )
        time.sleep(2)
    return count


def create_graph(generator):
    size, shape = generator.choice([1, 2, 3, 5, 12, 40]), generator.choice(["ring", "chain", "random"])
    vertices = []
    for index in range(size):
        awaited = generator.randrange(size + 1) if shape == "random" else index + 1
        vertex = {role: generator.randrange(COMPONENT_COUNT) for role in ("creator", "holder", "watcher")}
        vertex.update(edge_kind=generator.randrange(7), delay_ms=generator.choice([0, 0, 20, 300, 2000]))
        vertices.append({**vertex, "awaited": awaited if awaited < size else 0 if shape == "ring" else None})
    return vertices


def reaches_cycle(vertices, index):
    for _ in vertices:
        index = vertices[index]["awaited"]
        if index is None:
            return False
    return True


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("cycler"), Cluster(3, shard_count=3, has_proxy=True)
    generator, names = random.Random(options.seed), [f"n{index}" for index in range(COMPONENT_COUNT)]

    def call_with_key(name, method, **arguments):
        key, path = uuid.uuid4().hex, f"/v1/components/{name}/call/{method}"
        for _ in range(300):
            status, body = cluster.send_http(random.choice(cluster.nodes), path, arguments, key=key, timeout_s=2)
            if status not in (0, 429, 503):
                break
            time.sleep(0.1)
        assert status == 200, body
        return body["result"]

    for index, name in enumerate(names):
        cluster.deploy_component(name, module, index % 3 + 1)
    for index, name in enumerate(names):
        cluster.call_method(name, "set_peers", index=index, peers=list(map(refer_to, names)))
    token_count, expected, end_s = 0, {}, time.monotonic() + options.duration_s
    for mode in map(int, filter(None, options.modes.split(","))):
        arguments = {"depth": options.depth, "mode": mode, "stride": 2, "byte_count": options.byte_count}
        call_with_key(names[mode], "split_token", **arguments)
        token_count += 2 ** (options.depth + 1) - 1
    with ThreadPoolExecutor() as executor:
        faults = executor.submit(inject_faults, cluster, end_s)
        upgrades = executor.submit(upgrade_components, cluster, module, end_s)
        while time.monotonic() < end_s:
            graph_id, vertices = len(expected), create_graph(generator)
            creator = names[vertices[0]["creator"]]
            call_with_key(creator, "build_graph", graph_id=graph_id, vertices=vertices, promises=[], resolvers=[])
            print(graph_id, vertices)
            expected |= {(graph_id, index): reaches_cycle(vertices, index) for index in range(len(vertices))}
            time.sleep(0.03)
    for _ in range(45):
        summaries = [call_with_key(name, "get_summary") for name in names]
        totals = [sum(summary[column] for summary in summaries) for column in (0, 1)]
        print(f"{totals=}")
        if totals == [token_count, len(expected)]:
            break
        time.sleep(2)
    violations = [violation for summary in summaries for violation in summary[2]]
    if totals != [token_count, len(expected)]:
        violations.append(f"{totals=}, expected {[token_count, len(expected)]}")
    outcomes = [outcome for name in names for outcome in call_with_key(name, "list_outcomes")]
    for graph_id, index, reason in outcomes:
        if expected.pop((graph_id, index), None) != (reason != "ok"):
            violations.append(f"{graph_id=} {index=} {reason=}")
    violations += [f"unsettled promise {key}" for key in expected]
    recount = cluster.run_command("recount")
    print(recount.stdout, recount.stderr)
    violations += ["recount failed"] * bool(recount.exit_code)
    violations += [str(row) for row in cluster.query_json("list", "--all") if row["dead_letter_count"]]
    for node in cluster.nodes:
        lines = cluster.get_log_path(node).read_text(errors="replace").splitlines()
        violations += [line for line in lines if "panicked" in line or "ERROR" in line]
    reasons = Counter(reason for *_, reason in outcomes)
    return bool(violations), f"{violations[:6]} {token_count=} {reasons} {faults.result()} upgrades={upgrades.result()}"


run_reproduction(reproduce)
