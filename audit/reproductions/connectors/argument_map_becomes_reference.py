# test: pass
"""A client's argument `{None: 0}` must arrive as a map or be refused. It must not arrive as another argument's reference.

The control sends `{None: 0, "cash": 1}`.
"""

import json

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, Reference, errors

PAIRS = [[None, 0]] + [["cash", 1]] * IS_CONTROL


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        violations, session = [], await cluster.open_http_session()
        root = await cluster.import_root(session, "ledger")
        arguments = {"value": [{"$map": PAIRS}, {"$ref": root}]}
        status, body = await cluster.send_request(f"{session}/references/{root}/call/echo", arguments)
        assert status in (200, 400), body
        if status == 200 and "$ref" in body["result"][0]:
            violations.append(f"HTTP: the map arrived as {body['result'][0]}")
        arguments = {"value": [{"$map": PAIRS}, {"$ref": "root:ledger"}]}
        result = await cluster.run_command("call", "ledger", "echo", json.dumps(arguments))
        if result.exit_code == 0 and "$ref" in result.parse_json()[0]:
            violations.append(f"vatwork call: the map arrived as {result.parse_json()[0]}")
        with Client(cluster.create_client_config()) as client, client.open_session() as python_session:
            ledger = python_session.import_name("ledger")
            try:
                value = ledger.call("echo", value=[dict(PAIRS), ledger])[0]
                if isinstance(value, Reference):
                    violations.append(f"Python: the map arrived as {value}")
            except (errors.EncodeError, errors.InvalidArgumentsError) as error:
                print("refused:", error)
        return violations


run_scenario(scenario)
