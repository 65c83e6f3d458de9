# test: pass
# test: pass --suspend
"""`session.close()` and the end of its `with` block "wait until every call is saved", so they must not hide a refusal.

A program starts calls without reading their results, repeats those for which `start_call` raises `OverloadedError`, and
leaves the block. With `--suspend`, the calls are small and their target is suspended meanwhile. The control opens the
session with `sheds_load=False`, or with `--suspend` leaves the target running.
"""

import asyncio
import collections
import sys
import time

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

SUSPENDS_TARGET = "--suspend" in sys.argv
CALL_COUNT, PADDING_BYTES = (17_000, 0) if SUSPENDS_TARGET else (300, 200_000)


def submit_calls(cluster) -> collections.Counter | None:
    """Returns the number of refused calls by cause, or None if leaving the block raised an error."""
    calls = []
    with Client(cluster.create_client_config(), timeout_s=300) as client:
        try:
            with client.open_session(shard=2, sheds_load=SUSPENDS_TARGET or not IS_CONTROL) as session:
                ledger = session.import_name("ledger")
                while len(calls) < CALL_COUNT:
                    try:
                        calls.append(ledger.start_call("record", tag=str(len(calls)), padding="x" * PADDING_BYTES))
                    except errors.OverloadedError as error:
                        time.sleep(error.retry_after_s)
        except errors.RefusedError:
            return None
        causes: collections.Counter = collections.Counter()
        for call in calls:
            try:
                call.wait_for_ack()
            except errors.OverloadedError as error:
                causes[error.overload.cause] += 1
        return causes


async def scenario():
    async with start_cluster(3, shard_count=2) as cluster:
        await cluster.deploy_probe("ledger", 1)
        if SUSPENDS_TARGET and not IS_CONTROL:
            await cluster.query_json("suspend", "ledger")
        causes = await asyncio.to_thread(submit_calls, cluster)
        if SUSPENDS_TARGET and not IS_CONTROL:
            await cluster.query_json("resume", "ledger")
        if causes is None:
            return []
        saved_count = CALL_COUNT - causes.total()
        while (delivery_count := len(await cluster.read_log("ledger"))) < saved_count:
            await asyncio.sleep(0.5)
        await asyncio.sleep(2)
        delivery_count = len(await cluster.read_log("ledger"))
        message = f"the block ended without an error after {CALL_COUNT} calls, but {delivery_count=}; {causes=}"
        return [message] if delivery_count < CALL_COUNT else []


run_scenario(scenario)
