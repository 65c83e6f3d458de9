# test: pass
"""`for_each_step` must inject an upgrade before each of four queued messages in some run.

The trigger is an upgrade to a module that the shard does not store yet. The control upgrades to the running module.
"""

import json

from support import IS_CONTROL, build_fixture, build_testkit_driver, run_scenario, run_testkit_case


async def scenario():
    counts = json.loads(run_testkit_case("upgrade_points", int(not IS_CONTROL)))
    return [] if counts == [0, 1, 2, 3, 4] else [f"the old version handled only these numbers of messages: {counts}"]


build_fixture()
build_testkit_driver()
run_scenario(scenario)
