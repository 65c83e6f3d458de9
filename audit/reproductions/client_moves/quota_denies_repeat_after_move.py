# test: fail
# known issue: Lost data and wrong answers
# trigger: A keyed call is repeated in another session or after a move, while the client is at its quota
# effect: It gets 400 with `outcome_unknown: false`, although it ran.
# avoid: Treat a repeat's quota error as an unknown outcome.
"""Above the client's quota, a stored key is answered, and no error denies that its call ran.

A keyed HTTP call runs, and its component then moves. Further keyed calls fill the client's quota in the new host.
The first call is repeated. The control omits the move.
"""

from support import IS_CONTROL, MANUAL_PLACEMENT, deploy_recorder, move_component, run_scenario, start_cluster

PATH = "components/bank/call/record_and_echo"
PAYMENT = {"tag": "payment", "value": 17}
MAX_FILL_COUNT = 200


async def check_repeat() -> list[str]:
    async with start_cluster(node_flags=["--client-quota-mib", "1"]) as cluster:
        await cluster.run_command(*MANUAL_PLACEMENT)
        await deploy_recorder(cluster, "bank", 1)
        token = (await cluster.query_json("token", "create", "web", "--root", "bank"))["token"]
        first = await cluster.send_request(PATH, PAYMENT, key="payment-17", token=token)
        assert first == (200, {"result": 17}), first
        if not IS_CONTROL:
            await move_component(cluster, "bank", 2)
        for index in range(MAX_FILL_COUNT):
            arguments = {"tag": "other", "value": "x" * 50_000}
            status, refusal = await cluster.send_request(PATH, arguments, key=f"other-{index}", token=token)
            if status == 400:
                break
        assert status == 400, "the quota was not reached"
        repeat = await cluster.send_request(PATH, PAYMENT, key="payment-17", token=token)
        fetch = await cluster.send_request("components/bank/results/payment-17", method="GET", token=token)
        print(f"{first=}\n{refusal=}\n{repeat=}\n{fetch=}")
        return [] if repeat == first else [f"the call ran, and its repeat got {repeat}"]


run_scenario(check_repeat)
