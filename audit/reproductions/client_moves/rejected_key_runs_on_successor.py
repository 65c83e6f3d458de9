# test: fail
# known issue: Lost data and wrong answers
# trigger: A keyed call to a moved, terminated component is repeated after its name is deployed again
# effect: The key that got 410 runs on the successor.
# avoid: Run `vatwork cluster placement off`, and do not move it.
"""A repeat gets the stored rejection, or `key_of_predecessor`, and never runs on the name's next component.

A component moves and terminates. A keyed HTTP call gets 410. The name is deployed again, and the caller pays under a new
key, as the manual prescribes. A copy of the first request then arrives. The control omits the move.
"""

from support import (
    IS_CONTROL,
    MANUAL_PLACEMENT,
    deploy_recorder,
    get_count,
    move_component,
    run_scenario,
    start_cluster,
)

PATH = "components/bank/call/record"
PAYMENT = {"tag": "payment"}


async def check_repeat() -> list[str]:
    async with start_cluster() as cluster:
        await cluster.run_command(*MANUAL_PLACEMENT)
        await deploy_recorder(cluster, "bank", 1)
        if not IS_CONTROL:
            await move_component(cluster, "bank", 2)
        await cluster.query_json("terminate", "bank", "--reason", "replaced")
        first = await cluster.send_request(PATH, PAYMENT, key="attempt-1")
        assert first[0] == 410, first
        await deploy_recorder(cluster, "bank", None)
        assert (await cluster.send_request(PATH, PAYMENT, key="attempt-2"))[0] == 200
        fetch = await cluster.send_request("components/bank/results/attempt-1", method="GET")
        repeat = await cluster.send_request(PATH, PAYMENT, key="attempt-1")
        payment_count = await get_count(cluster, "bank")
        print(f"{first=}\n{fetch=}\n{repeat=}")
        if payment_count == 1 and fetch[0] == 410:
            return []
        return [f"key=attempt-1 got 410, then its fetch {fetch[0]} and its repeat {repeat[0]}: {payment_count=}"]


run_scenario(check_repeat)
