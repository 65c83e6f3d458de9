# test: pass
# test: pass --python
# test: pass --find-shard
"""A repeat of a keyed call that ran must get its outcome, or an error whose outcome is unknown.

A payment runs, its component is terminated, and the name is deployed again. `vatwork call --idempotency-key`, or with
`--python` a new Python client, then repeats the payment. With `--find-shard`, Python puts its session in the component's
shard, as the manual suggests, and the new component is in another. The control does not deploy the name again.
"""

import json
import sys

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

FINDS_SHARD = "--find-shard" in sys.argv


async def pay_with_command(cluster) -> dict:
    arguments = ["call", "ledger", "record", '{"tag": "payment"}', "--idempotency-key", "invoice-17", "--json"]
    result = await cluster.run_command(*arguments)
    return json.loads(result.stdout)["error"] if result.exit_code else {"result": json.loads(result.stdout)}


async def pay_with_python(cluster) -> dict:
    with Client(cluster.create_client_config()) as client:
        shard = client.find_shard("ledger") if FINDS_SHARD else None
        ledger = client.open_session(shard=shard, key="payments", idle_timeout_s=86_400).import_name("ledger")
        try:
            return {"result": ledger.call_with_key("invoice-17", "record", tag="payment")}
        except errors.VatworkError as error:
            return {"message": repr(error), "outcome_unknown": error.is_outcome_unknown}


async def scenario():
    async with start_cluster(1, shard_count=2) as cluster:
        await cluster.deploy_probe("ledger", 1)
        send_payment = pay_with_python if FINDS_SHARD or "--python" in sys.argv else pay_with_command
        assert await send_payment(cluster) == {"result": 0}
        await cluster.query_json("terminate", "ledger")
        if not IS_CONTROL:
            await cluster.deploy_probe("ledger", 2)
        repeat = await send_payment(cluster)
        if not IS_CONTROL and await cluster.read_log("ledger"):
            return [f"the payment ran on both components, and its repeat got {repeat}"]
        is_correct = repeat == {"result": 0} or repeat.get("outcome_unknown")
        return [] if is_correct else [f"the payment ran, but its repeat got {repeat}"]


run_scenario(scenario)
