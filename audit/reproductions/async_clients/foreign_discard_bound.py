# test: pass
"""`discard_results(0..end)` with an `end` from an ended session must not discard the results of its successor.

The application stores the number of its last processed call, and discards up to it at each start. After an
operator closes the session, it makes a payment, and crashes before it processes the result. `NoStoredResult`
then makes it repeat the payment. About half of all session IDs are affected, so it uses several keys.
The control does not close the session.
"""

from support import IS_CONTROL, run_scenario, start_application, start_cluster

KEY_COUNT = 10


async def start_payment(application, tag: str) -> int:
    """Returns the payment's sequence number once it has run."""
    ledger = await application.get_result("import", name="ledger")
    [sequence] = await application.get_result("start_records", target=ledger, tags=[tag])
    await application.get_result("call", target=ledger, method="echo", arguments={"value": 0})
    return sequence


async def run_application(cluster, key: str) -> None:
    async with start_application(cluster) as application:
        session = await application.get_result("open", key=key, is_manual=True)
        processed_end = await start_payment(application, f"{key}-first") + 1
    if not IS_CONTROL:
        assert (await cluster.run_command("session", "close", session["id"])).exit_code == 0
    async with start_application(cluster) as application:
        await application.get_result("open", key=key, is_manual=True)
        await application.get_outcome("discard_below", end=processed_end)
        sequence = await start_payment(application, f"{key}-second")
    async with start_application(cluster) as application:
        await application.get_result("open", key=key, is_manual=True)
        await application.get_outcome("discard_below", end=processed_end)
        [outcome] = await application.get_result("fetch", sequences=[sequence])
        print(f"key={key} processed_end={processed_end} sequence={sequence} outcome={outcome}")
        if "NoStoredResult" in outcome.get("error", ""):
            await start_payment(application, f"{key}-second")


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        for index in range(KEY_COUNT):
            await run_application(cluster, f"desk-{index}")
        log = await cluster.read_log("ledger")
        duplicates = sorted({tag for tag in log if log.count(tag) > 1})
        return [f"saved payments read as not saved, and ran twice: {duplicates}"] if duplicates else []


run_scenario(scenario)
