# test: pass requires=release-0.2
"""A name from one session must not designate another object in a second session, if release 0.2 opened both.

Each such name must be refused, and the refusal in its own session must give a name that reaches its object.
The control starts from the current binary.
"""

import os
import re
from pathlib import Path

from harness import BINARY, IS_CONTROL, run_scenario, start_cluster


async def scenario():
    first_binary = BINARY if IS_CONTROL else Path(os.environ["VATWORK_0_2_BINARY"])
    async with start_cluster(1, shard_count=1, binary=first_binary) as cluster:
        await cluster.deploy_probe("bank", 1)
        names = {}
        for owner in ("alice", "bob"):
            result = await cluster.run_command(
                "call", "bank", "create_child", f'{{"label": "{owner}"}}', "--session", owner
            )
            names[owner] = result.parse_json()["$ref"]
        await cluster.restart_with_current_binary()
        result = await cluster.run_command("call", names["alice"], "get_label", "--session", "bob")
        if result.exit_code == 0:
            return [f"the name of alice's object reached the object of {result.stdout.strip()}; names={names}"]
        for owner, name in names.items():
            if not IS_CONTROL:
                refusal = (await cluster.run_command("call", name, "get_label", "--session", owner)).stderr
                [name] = re.findall(r"use name=(\S+) instead", refusal)
            label = (await cluster.run_command("call", name, "get_label", "--session", owner)).parse_json()
            if label != owner:
                return [f"the name of {owner}'s object reached that of {label}"]
        recount = await cluster.run_command("recount")
        return [f"recount printed {recount.stdout}"] if recount.exit_code else []


run_scenario(scenario)
