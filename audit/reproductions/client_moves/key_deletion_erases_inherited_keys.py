# test: fail
# known issue: Lost data and wrong answers
# trigger: A name is deployed again, and its component moves into a shard that is still deleting the predecessor's
#   keys
# effect: The inherited keys are deleted, so repeated calls run twice.
# avoid: Run `vatwork cluster placement off`, and do not move it.
"""A keyed call runs at most once, also across moves and later deployments of its name.

A component with many keys moves out of a saturated shard and terminates. Its name is deployed again, the successor
moves to the first shard, and every key is repeated in a new session.
The control delays the second move until the first shard has deleted its old copy of the keys.
"""

import asyncio
import json
import os
import subprocess
from pathlib import Path

from support import (
    IS_CONTROL,
    MANUAL_PLACEMENT,
    deploy_recorder,
    get_count,
    move_component,
    run_scenario,
    start_cluster,
)

from audit.builds import compile_program
from audit.verdict import log_event

KEY_COUNT = int(os.environ.get("KEY_COUNT", 100_000))
MOVE_DELAY_S = float(os.environ.get("MOVE_DELAY_S", 30 if IS_CONTROL else 0))
LOAD_ARGUMENTS = json.dumps({"iteration_count": 100_000, "delivery_count": 10**7})


async def call_every_key(cluster, program: Path) -> int:
    """Returns the number of calls that ran."""
    command = [program, cluster.config_path, "bank", str(KEY_COUNT)]
    return int(await asyncio.to_thread(subprocess.check_output, command, timeout=120))


async def check_keys() -> list[str]:
    program = compile_program("keyed_calls", Path(__file__).with_name("keyed_calls.rs"))
    async with start_cluster() as cluster:
        await cluster.run_command(*MANUAL_PLACEMENT)
        await deploy_recorder(cluster, "bank", 1)
        await deploy_recorder(cluster, "neighbour", 1)
        assert await call_every_key(cluster, program) == KEY_COUNT
        await cluster.query_json("call", "neighbour", "consume_cpu", LOAD_ARGUMENTS, "--one-way")
        await move_component(cluster, "bank", 2)
        log_event("the first component has left shard 1")
        await cluster.query_json("terminate", "bank", "--reason", "replaced")
        await deploy_recorder(cluster, "bank", None)
        await asyncio.sleep(MOVE_DELAY_S)
        await move_component(cluster, "bank", 1)
        log_event("its successor has entered shard 1")
        await cluster.query_json("terminate", "neighbour", "--reason", "finished")
        await asyncio.sleep(3)
        await call_every_key(cluster, program)
        repeated_count = await get_count(cluster, "bank")
        return [f"{repeated_count} of {KEY_COUNT} keyed calls ran twice"] if repeated_count else []


run_scenario(check_keys, 600)
