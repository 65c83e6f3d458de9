# test: fail
# known issue: Lost data and wrong answers
# trigger: A token rotation or a restore follows a move, or a keyed call's session is closed
# effect: The outcome of a call that ran answers 404.
# avoid: Ask the component whether the call ran.
"""After a name is deployed again, `results/{key}` returns the outcome of the earlier component.

A component moves and serves a keyed HTTP call. The token is rotated, and the name is deployed again.
The control omits the move.
"""

import asyncio

from support import IS_CONTROL, MANUAL_PLACEMENT, deploy_recorder, move_component, run_scenario, start_cluster

PATH = "components/bank/call/record"
PAYMENT = {"tag": "payment"}
TOKEN_COMMAND = ("token", "create", "web", "--root", "bank")


async def check_fetch() -> list[str]:
    async with start_cluster() as cluster:
        await cluster.run_command(*MANUAL_PLACEMENT)
        await deploy_recorder(cluster, "bank", 1)
        if not IS_CONTROL:
            await move_component(cluster, "bank", 2)
        old_token = await cluster.query_json(*TOKEN_COMMAND)
        first = await cluster.send_request(PATH, PAYMENT, key="payment-17", token=old_token["token"])
        assert first[0] == 200, first
        token = (await cluster.query_json(*TOKEN_COMMAND, "--replaces", old_token["id"]))["token"]
        await cluster.query_json("token", "revoke", old_token["id"])
        await asyncio.sleep(3)
        await cluster.query_json("terminate", "bank", "--reason", "replaced")
        await deploy_recorder(cluster, "bank", None)
        fetch = await cluster.send_request("components/bank/results/payment-17", method="GET", token=token)
        repeat = await cluster.send_request(PATH, PAYMENT, key="payment-17", token=token)
        print(f"{first=}\n{fetch=}\n{repeat=}")
        return [] if fetch == first else [f"the call ran, and its fetch got {fetch}"]


run_scenario(check_fetch)
