# test: fail
# known issue: Other defects
# trigger: A message is sent to a chain of 66 or more promises
# effect: It is [rejected](journal/bugs/promise-chain-limit.md), or becomes a dead letter, although the chain has no
#   cycle.
# avoid: Keep chains shorter.
"""A message to a promise must reach the object at the end of a chain of 66 promises, which has no cycle.

docs/limits.md lists no limit for chains. The control has 60 promises.
"""

from support import IS_CONTROL, build_fixture, deploy_fixture, read_log, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_fixture(cluster, "bank")
        session = await cluster.open_http_session(component="bank")
        root = f"{session}/references/{await cluster.import_root(session, 'bank')}"
        chain = await cluster.get_result(f"{root}/call/create_chain", {"id": 1, "length": 60 if IS_CONTROL else 66})
        promise = f"{session}/references/{chain['promise']['$ref']}"
        await cluster.get_result(f"{promise}/send/record", {"tag": "send"})
        await cluster.get_result(f"{root}/call/resolve_chain", {"id": 1})
        response = await cluster.send_request(f"{promise}/call/record", {"tag": "call"})
        tags = [tag for tag, _ in await read_log(cluster, "bank")]
        print("dead letters:", await cluster.query_json("dead-letters", "c1.0.0"))
        return [] if tags == ["send", "call"] else [f"deliveries={tags}, and the call returned {response}"]


build_fixture()
run_scenario(scenario)
