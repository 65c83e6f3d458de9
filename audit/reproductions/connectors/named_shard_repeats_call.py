# test: pass
# test: pass --cached-shard
"""A keyed call in a session that `open_session(shard=client.find_shard(name), key=...)` returns must run only once.

`ledger` is deployed again in shard 2, and only then is the payment made and repeated, both on the same component.
The program's session key already has a session in shard 1. Between the payment and its repeat, the program uses that
key for `registry`, which is in shard 2. The control does not.
With `--cached-shard`, the key has no earlier session, and the repeat uses a result of `find_shard` from before the
deployment. That repeat can be refused, if the refusal names the shard that has the outcome. Its control calls
`find_shard` again.
"""

import sys

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

USES_CACHED_SHARD = "--cached-shard" in sys.argv


def record_tag(client: Client, shard: int, name: str, tag: str) -> int:
    with client.open_session(shard=shard, key="payments", idle_timeout_s=86_400) as session:
        return session.import_name(name).call_with_key(tag, "record", tag=tag)


async def scenario():
    async with start_cluster(1, shard_count=2) as cluster:
        await cluster.deploy_probe("ledger", 1)
        await cluster.deploy_probe("registry", 2)
        with Client(cluster.create_client_config()) as client:
            cached_shard = client.find_shard("ledger")
            if not USES_CACHED_SHARD:
                record_tag(client, cached_shard, "ledger", "invoice-16")
            await cluster.query_json("terminate", "ledger")
            await cluster.deploy_probe("ledger", 2)
            results = [record_tag(client, client.find_shard("ledger"), "ledger", "invoice-17")]
            if not USES_CACHED_SHARD and not IS_CONTROL:
                record_tag(client, client.find_shard("registry"), "registry", "transfer-1")
            shard = cached_shard if USES_CACHED_SHARD and not IS_CONTROL else client.find_shard("ledger")
            try:
                results.append(record_tag(client, shard, "ledger", "invoice-17"))
            except errors.ConflictError as error:
                assert shard == 1 and error.is_outcome_unknown and "shard=2" in str(error), error
                results.append(record_tag(client, 2, "ledger", "invoice-17"))
        log = await cluster.read_log("ledger")
        is_correct = log == ["invoice-17"] and results == [0, 0]
        return [] if is_correct else [f"the payment and its repeat got {results=}, and left {log=}"]


run_scenario(scenario)
