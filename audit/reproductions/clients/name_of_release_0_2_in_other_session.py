# test: fail requires=release-0.2
# known issue: Lost data and wrong answers
# trigger: A reference name that release 0.2 issued is used in another session that 0.2 opened
# effect: It can designate that session's own object.
# avoid: Use a name only in its session, or open new sessions after the upgrade.
"""A name from one session must not designate another object in a second session, if release 0.2 opened both.

The control starts from the current binary.
"""

import os
import signal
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
        await cluster.stop_node(1, signal.SIGTERM)
        cluster.binary = BINARY
        cluster.start_node(1)
        assert await cluster.wait_until_healthy(30)
        result = await cluster.run_command("call", names["alice"], "get_label", "--session", "bob")
        if result.exit_code == 0 and result.parse_json() != "alice":
            return [f"the name of alice's object reached the object of {result.stdout.strip()}; names={names}"]
        return []


run_scenario(scenario)
