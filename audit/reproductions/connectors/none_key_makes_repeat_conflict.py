# test: pass
"""An equal repeat of a keyed HTTP request must get its outcome: "the order of an object's fields does not matter".

One argument is a map from an optional category to an amount, whose only key is `None`. The repeat has the two arguments
in the other order. In the control the only key is a category.
"""

from support import IS_CONTROL, build_fixture, deploy_fixture, read_log, run_scenario, start_cluster

PATH = "components/ledger/call/record_amounts"
ARGUMENTS = {"tag": "payment", "amounts": {"$map": [["cash" if IS_CONTROL else None, 700]]}}


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_fixture(cluster, "ledger")
        first = await cluster.send_request(PATH, ARGUMENTS, key="invoice-17")
        assert first == (200, {"result": 0}), first
        repeat = await cluster.send_request(PATH, dict(reversed(ARGUMENTS.items())), key="invoice-17")
        assert await read_log(cluster, "ledger") == [["payment", 1]]
        return [] if repeat == first else [f"the payment ran, but its equal repeat got {repeat}"]


build_fixture()
run_scenario(scenario)
