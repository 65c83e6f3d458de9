"""Components move between shards during upgrades and faults. No client or component may notice more than a pause."""

import asyncio
import json

from audit import faults
from audit.context import Context, register_scenario
from audit.scenarios.safety import inject_node_fault

FAULT_KINDS = ("kill", "kill", "pause", "isolate", "wipe")
MOVE_ROUND_COUNT = 20
FOUNDER_COUNT = 3
BENCH_DURATION_S, BENCH_TIMEOUT_S = 120, 240
RESIZE_FAULT_COUNT = 4
DRAIN_ATTEMPT_COUNT = 5
GROWTH_TIMEOUT_S = 120


async def list_hosts(context: Context) -> dict[str, int]:
    """Returns the shard that runs each recorder."""
    names = list(context.workload.shards)
    reports = await asyncio.gather(*(context.cluster.query_json("inspect", name, "--limit", 1) for name in names))
    return {name: report["summary"]["host"] for name, report in zip(names, reports, strict=True)}


async def move_component(context: Context, name: str, shard: int) -> bool:
    result = await context.cluster.run_command("move", name, "--shard", shard, "--max-pause", "30s", "--no-pin")
    context.evidence["completed_moves" if result.exit_code == 0 else "aborted_moves"] += 1
    if result.exit_code != 0:
        context.log_event(f"the move of {name} to shard={shard} failed: {result.stderr}")
    return result.exit_code == 0


@register_scenario("safety")
async def run_moves(context: Context) -> None:
    """Two recorders move at once, while the leader of a home, a source, a destination or a sender fails."""
    await context.set_up(4, shard_count=4, has_proxy=True)
    cluster, workload, generator = context.cluster, context.workload, context.generator
    workload.start_clients()
    shards = list(workload.shards.values())
    for index in range(MOVE_ROUND_COUNT):
        hosts = await list_hosts(context)
        targets = {
            name: generator.choice([shard for shard in shards if shard != hosts[name]])
            for name in generator.sample(list(hosts), 2)
        }
        leader = (await cluster.get_shard_status(generator.choice(shards)))["leader"]
        moves = {name: asyncio.create_task(move_component(context, name, shard)) for name, shard in targets.items()}
        await asyncio.sleep(generator.uniform(0, 0.12))
        context.evidence["faults_during_move"] += not all(move.done() for move in moves.values())
        if index % 10 == 9:
            await faults.kill_cluster(context)
        else:
            await inject_node_fault(context, leader, FAULT_KINDS, 1.2)
        await asyncio.gather(*moves.values())
        await context.require_recovery("a fault during a move")
        for name, host in (await list_hosts(context)).items():
            if name in moves and moves[name].result() and host != targets[name]:
                context.record_violation(f"host: {name} runs in shard={host} after a move to shard={targets[name]}")
    if context.evidence["completed_moves"] < MOVE_ROUND_COUNT // 2:
        context.record_violation(f"liveness: only {context.evidence['completed_moves']} moves completed")
    await context.finish_and_check()


async def move_continuously(context: Context, shards: list[int]) -> None:
    """Until it is cancelled, moves random components to elements of `shards`."""
    components = [summary["component"] for summary in await context.cluster.query_json("list")]
    while True:
        await move_component(context, context.generator.choice(components), context.generator.choice(shards))
        await asyncio.sleep(0.1)


async def inject_fault(context: Context) -> None:
    await inject_node_fault(context, context.generator.choice(context.cluster.nodes), FAULT_KINDS, 2)
    await context.require_recovery("a fault during a change of size")


async def drain_shards(context: Context, shards: list[int]) -> None:
    """A fault can interrupt the command, which is then repeated."""
    for _ in range(DRAIN_ATTEMPT_COUNT):
        result = await context.cluster.run_command("cluster", "drain-shard", *shards, "--max-pause", "30s")
        context.log_event(f"drain-shard has exit_code={result.exit_code}: {result.stdout or result.stderr[-300:]}")
        if result.exit_code == 0:
            return
        await asyncio.sleep(3)
    context.record_violation(f"drain: shards={shards} are not empty after {DRAIN_ATTEMPT_COUNT} attempts")


async def count_hosted_components(context: Context, shards: list[int]) -> int:
    return sum(summary["host"] in shards for summary in await context.cluster.query_json("list"))


async def double_cluster(context: Context) -> tuple[list[int], list[int]]:
    """Returns the added nodes, and the shards that the cluster has added for them."""
    cluster = context.cluster
    nodes = [await cluster.add_node() for _ in range(FOUNDER_COUNT)]
    async with asyncio.timeout(GROWTH_TIMEOUT_S):
        while len(shards := [entry["shard"] for entry in await cluster.list_shards()]) <= 2 * FOUNDER_COUNT:
            await asyncio.sleep(1)
    await context.require_recovery("the addition of nodes")
    return nodes, shards[FOUNDER_COUNT + 1 :]


async def halve_cluster(context: Context, nodes: list[int], shards: list[int]) -> None:
    cluster = context.cluster
    await asyncio.gather(drain_shards(context, shards), inject_fault(context))
    if hosted_count := await count_hosted_components(context, shards):
        context.record_violation(f"drain: shards={shards} still host {hosted_count} components")
    for node in nodes:
        for command in ("drain", "remove"):
            if (result := await cluster.run_command("cluster", command, node)).exit_code != 0:
                context.record_violation(f"{command}: node={node}: {result.stderr}")
        cluster.nodes.remove(node)
        await cluster.stop_node(node)
    await inject_fault(context)


async def run_bench(context: Context) -> None:
    """Runs `bench settlement`, whose history the project's checker judges."""
    log_path = context.directory / "bench.log"
    flags = ("--scale", 0.02, "--rate", 500, "--duration", BENCH_DURATION_S, "--seed", context.seed, "--json")
    command = (context.binary, "bench", "settlement", "--config", context.cluster.config_path, *flags)
    with log_path.open("w") as log:
        process = await asyncio.create_subprocess_exec(*map(str, command), stdout=asyncio.subprocess.PIPE, stderr=log)
    try:
        output, _ = await asyncio.wait_for(process.communicate(), BENCH_DURATION_S + BENCH_TIMEOUT_S)
    finally:
        if process.returncode is None:
            process.kill()
    (context.directory / "bench.json").write_bytes(output)
    report = json.loads(output or "{}")
    context.record_measurement("bench_move_count", report.get("move_count"))
    if process.returncode != 0 or report["violation_count"]:
        context.record_violation(f"bench: failure={report.get('failure')}: {log_path.read_text()[-600:]}")


@register_scenario("safety")
async def run_resize(context: Context) -> None:
    """Three nodes become six and three again, with faults, under `bench settlement` and with automatic placement."""
    await context.set_up(FOUNDER_COUNT, shard_count=FOUNDER_COUNT, has_proxy=True)
    cluster = context.cluster
    await cluster.query_json("cluster", "placement", "on")
    # The recorders get no traffic, because the benchmark waits for an idle cluster.
    bench = asyncio.create_task(run_bench(context))
    try:
        await asyncio.sleep(1)
        while not bench.done() and "Measuring" not in (context.directory / "bench.log").read_text():
            await asyncio.sleep(1)
        nodes, shards = await double_cluster(context)
        mover = asyncio.create_task(move_continuously(context, shards))
        for _ in range(RESIZE_FAULT_COUNT):
            await asyncio.sleep(5)
            await inject_fault(context)
        mover.cancel()
        context.record_measurement("components_in_added_shards", await count_hosted_components(context, shards))
        await halve_cluster(context, nodes, shards)
        if bench.done():
            context.record_violation("incomplete: the benchmark ended before the cluster was halved")
        await bench
    finally:
        bench.cancel()
    await context.check_cluster(cluster)
