# test: pass
"""A message follows a chain of 65 promises to its end. With 66, a call is rejected and a send is a dead letter."""

from support import build_fixture, deploy_fixture, read_log, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_fixture(cluster, "bank")
        session = await cluster.open_http_session(component="bank")
        root = f"{session}/references/{await cluster.import_root(session, 'bank')}"
        responses = []
        for length in (65, 66):
            chain = await cluster.get_result(f"{root}/call/create_chain", {"id": length, "length": length})
            promise = f"{session}/references/{chain['promise']['$ref']}"
            await cluster.get_result(f"{promise}/send/record", {"tag": f"send {length}"})
            await cluster.get_result(f"{root}/call/resolve_chain", {"id": length})
            responses.append(await cluster.send_request(f"{promise}/call/record", {"tag": f"call {length}"}))
        tags = [tag for tag, _ in await read_log(cluster, "bank")]
        letters = await cluster.query_json("dead-letters", "c1.0.0")
        is_refused = "max_length=64" in str(responses[1]) and str(letters).count("max_length=64") == 1
        return [] if tags == ["send 65", "call 65"] and is_refused else [f"{tags=} {responses=} {letters=}"]


build_fixture()
run_scenario(scenario)
