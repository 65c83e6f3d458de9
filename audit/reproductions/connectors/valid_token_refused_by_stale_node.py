# test: pass
# test: pass --partition
"""Connected clients with a valid token must survive an outage, also if one node missed the token's creation.

Node 3 is down while the token is created. Then the other nodes stop, node 3 starts, and they follow after 5 s.
The control creates the token 12 s before node 3 stops, and `--recent` just before. With `--partition` node 3 is cut off
instead of stopped, and only the shard's leader is paused, for 5 s.
"""

import asyncio
import json
import subprocess
import sys

from support import (
    IS_CONTROL,
    build_fixture,
    build_token_driver,
    create_token,
    deploy_fixture,
    run_scenario,
    start_cluster,
)
from vatwork import Client, errors

IS_PARTITION = "--partition" in sys.argv
IS_CREATED_FIRST = IS_CONTROL or "--recent" in sys.argv
NODE_COUNT = 5 if IS_PARTITION else 3


async def scenario():
    async with start_cluster(NODE_COUNT, shard_count=1, replica_count=NODE_COUNT, has_proxy=IS_PARTITION) as cluster:
        await deploy_fixture(cluster, "bank")
        token = await create_token(cluster, "application", "--root", "bank") if IS_CREATED_FIRST else None
        await asyncio.sleep(12 if IS_CONTROL else 0)
        others = [node for node in cluster.nodes if node != 3]
        if IS_PARTITION:
            cluster.block_directions([link for node in others for link in ((node, 3), (3, node))])
        else:
            await cluster.stop_node(3)
        token = token or await create_token(cluster, "application", "--root", "bank")
        client = Client(token["config"], timeout_s=40)
        bank = client.open_session(sheds_load=False).import_name("bank")
        command = [build_token_driver(), token["config"], "periodic", "6"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as rust_client:
            assert rust_client.stdout and not json.loads(rust_client.stdout.readline())["error"]
            if IS_PARTITION:
                leader = await cluster.get_leader(1)
                cluster.pause_node(leader)
                await asyncio.sleep(5)
                cluster.resume_node(leader)
            else:
                for node in others:
                    await cluster.stop_node(node)
                cluster.start_node(3)
                await asyncio.sleep(5)
                for node in others:
                    cluster.start_node(node)
                assert await cluster.wait_until_healthy(60)
            lines = (await asyncio.to_thread(rust_client.stdout.read)).splitlines()
        await cluster.get_result("components/bank/call/record", {"tag": "http"}, token=token["token"])
        violations = []
        if error := json.loads(lines[-1])["error"]:
            violations.append(f"the Rust client failed permanently with {error}")
        try:
            bank.call("record", tag="python")
        except errors.UnauthenticatedError as error:
            violations.append(f"the Python client failed permanently with {error!r}")
        return violations


build_fixture()
build_token_driver()
run_scenario(scenario)
