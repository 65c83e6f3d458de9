# test: pass
"""A failed notification is kept as a dead letter, even after its component terminates.

A handler fails, and `dead-letters --show` prints its stored context. After the component has terminated the
command must print the same. The control does not terminate the component.
"""

import asyncio
import json

from support import IS_CONTROL, build_module, call_method, deploy_component, run_reproduction, start_cluster

ORDER_ID = "order-4711"


async def run_scenario() -> tuple[bool, str]:
    module = build_module("promise_cases")
    async with start_cluster(node_count=1, shard_count=1) as cluster:

        async def show_letters() -> list[str]:
            await asyncio.sleep(2)
            letters = [await cluster.query_json("dead-letters", component, "--show", sequence) for sequence in (1, 2)]
            print(*letters, sep="\n")
            return list(map(json.dumps, letters))

        await deploy_component(cluster, component := "escrow", module, 1)
        await call_method(cluster, component, "create_dead_letters", order_id=ORDER_ID)
        if not all(ORDER_ID in letter for letter in await show_letters()):
            raise RuntimeError("the dead letters of a running component lack their contents")
        if not IS_CONTROL:
            await cluster.query_json("terminate", component)
        empty_count = sum(ORDER_ID not in letter for letter in await show_letters())
    return empty_count == 0, f"{empty_count} of 2 dead letters lost their contents"


run_reproduction(run_scenario)
