# test: pass
# test: pass --watch-first
"""An HTTP request sent after another's response must be delivered after it, also if the first was a send to a
resolved promise that the session never watched.

A component in shard 2 resolves a chain of promises with its root, and confirms that to a session in shard 1. The session
sends to the first promise and then calls the root. No fault is injected. `--watch-first` watches the first promise, which
resolves to the second. The control watches every promise of the chain.
"""

import asyncio
import sys

from support import IS_CONTROL, build_fixture, deploy_fixture, read_log, run_scenario, start_cluster

WATCHES_FIRST = "--watch-first" in sys.argv
# Each promise of a chain delays the send by one round trip between the shards.
CHAIN_LENGTHS = (8,) if WATCHES_FIRST else (1, 8)
PAIR_COUNT = 20


async def scenario():
    async with start_cluster() as cluster:
        await deploy_fixture(cluster, "directory", shard=1)
        await deploy_fixture(cluster, "ledger", shard=2)
        session = await cluster.open_http_session(component="directory")
        root = f"{session}/references/{await cluster.import_root(session, 'ledger')}"

        violations = []
        for length in CHAIN_LENGTHS:
            chain_ids = range(length * PAIR_COUNT, (length + 1) * PAIR_COUNT)
            for chain_id in chain_ids:
                holder = await cluster.get_result(f"{root}/call/create_chain", {"id": chain_id, "length": length})
                await cluster.get_result(f"{root}/call/resolve_chain", {"id": chain_id})
                promise = reference = holder["promise"]["$ref"]
                for _ in range(length if IS_CONTROL else WATCHES_FIRST):
                    reference = (await cluster.get_result(f"{session}/references/{reference}/watch"))["$ref"]
                await cluster.get_result(f"{session}/references/{promise}/send/record", {"tag": f"first-{chain_id}"})
                await cluster.get_result(f"{root}/call/record", {"tag": f"second-{chain_id}"})
            log_indexes = {}
            while any(f"first-{chain_id}" not in log_indexes for chain_id in chain_ids):
                await asyncio.sleep(0.1)
                log_indexes = {tag: index for index, (tag, _) in enumerate(await read_log(cluster, "ledger"))}
            reordered_count = sum(
                log_indexes[f"second-{chain_id}"] < log_indexes[f"first-{chain_id}"] for chain_id in chain_ids
            )
            print(f"chain_length={length} pair_count={PAIR_COUNT} reordered_count={reordered_count}")
            if reordered_count:
                violations.append(f"{reordered_count} of {PAIR_COUNT} pairs reordered with chain_length={length}")
        return violations


build_fixture()
run_scenario(scenario)
