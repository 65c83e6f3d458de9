# test: pass
"""A reference that a test received after one restore must not designate another object after a second restore.

The control restores once.
"""

from support import IS_CONTROL, build_fixture, build_testkit_driver, run_scenario, run_testkit_case


async def scenario():
    observation = run_testkit_case("repeated_restore", int(not IS_CONTROL))
    return [] if observation == "distinct" else [f"the reference to alice was {observation}"]


build_fixture()
build_testkit_driver()
run_scenario(scenario)
