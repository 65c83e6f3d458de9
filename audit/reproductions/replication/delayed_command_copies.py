# test: manual deploy
"""A delayed copy of a command's request does not undo a later command.

Arguments: the cases to run. For each chunk that the first command sends, one run holds that connection, so that the
command resends elsewhere. The held bytes arrive after the opposite command. The control holds nothing.
"""

import asyncio
import itertools
import sys

from client_proxies import ClientProxyCluster
from harness import (
    COUNTER_MODULE,
    IS_CONTROL,
    PromiseViolation,
    deploy_counter,
    log_event,
    open_cluster,
    run_reproduction,
)


def create_commands(case: str, name: str) -> tuple[tuple, tuple]:
    return {
        "suspend": (("suspend", name), ("resume", name)),
        "resume": (("resume", name), ("suspend", name)),
        "upgrade": (("upgrade", name, COUNTER_MODULE), ("upgrade", name, COUNTER_MODULE.with_stem("counter_v2"))),
        "hold": (("cluster", "version", "--release"), ("cluster", "version", "--hold")),
        "replicas": (("cluster", "set-replicas", 4, "--no-wait"), ("cluster", "set-replicas", 3)),
        "token": (("token", "create", name, "--viewer"), ("token", "revoke")),
        "deploy": (("deploy", name, COUNTER_MODULE), ("terminate", name)),
    }[case]


async def read_state(cluster: ClientProxyCluster, name: str) -> object:
    rows = [{**row, "activity": None} for row in await cluster.query_json("list") if row["name"] == name]
    records = (await cluster.run_command("audit")).stdout.splitlines()
    return rows, await cluster.query_json("token", "list"), [line for line in records if ") import " not in line][-1:]


async def run_scenario() -> str:
    violations, run_count = [], 0
    async with open_cluster(3, (), ClientProxyCluster, shard_count=2) as (cluster, _):
        for case in (argument for argument in sys.argv[1:] if argument != "--control"):
            for index in itertools.count(2):
                name, cluster.release_event = f"{case}-{index}", asyncio.Event()
                first_command, second_command = create_commands(case, name)
                if case in ("suspend", "resume", "upgrade"):
                    await deploy_counter(cluster, name, 1)
                cluster.held_chunk_index = 1 << 30 if IS_CONTROL else index
                result = await cluster.query_json(*first_command)
                is_last_run, cluster.held_chunk_index = cluster.held_chunk_index >= 0, -1
                second_result = await cluster.run_command(*second_command, *([result["id"]] if case == "token" else []))
                if second_result.exit_code != 0:
                    raise RuntimeError(second_result.stderr)
                await asyncio.sleep(0.5)
                expected = await read_state(cluster, name)
                cluster.release_event.set()
                await asyncio.sleep(0.8)
                run_count += 1
                if (state := await read_state(cluster, name)) != expected:
                    changes = [row for new, old in zip(state, expected, strict=True) for row in new if row not in old]
                    violations.append(f"{name}: the delayed bytes added {changes}")
                if case == "deploy" and (repetition := await cluster.run_command(*first_command)).exit_code != 0:
                    violations.append(f"{name}: a deployment after the termination failed: {repetition.stderr!r}")
                if is_last_run:
                    break
            log_event(f"case={case}: last index={index}, violations={violations}")
    if violations:
        raise PromiseViolation("; ".join(violations))
    return f"no delayed copy had an effect in {run_count} runs"


run_reproduction(run_scenario, 900)
