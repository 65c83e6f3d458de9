# test: pass
"""After `resume_session`, the stored sequence number of an unsaved call must not yield another call's result.

The application stores the sequence numbers of two payments, and crashes while the node is down. The
next process fetches each result and repeats the call after `NoStoredResult`, newest first.
The control recovers oldest first.
"""

from support import IS_CONTROL, run_scenario, start_application, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        tags = ["pay-alice", "pay-bob"]
        async with start_application(cluster) as application:
            session = await application.get_result("open", is_manual=True)
            ledger = await application.get_result("import", name="ledger")
            await cluster.stop_node(1)
            journal = list(
                zip(tags, await application.get_result("start_records", target=ledger, tags=tags), strict=False)
            )
        cluster.start_node(1)
        await cluster.wait_until_healthy(60)
        async with start_application(cluster) as application:
            await application.get_result("resume", id=session["id"])
            ledger = await application.get_result("import", name="ledger")
            for tag, sequence in journal if IS_CONTROL else reversed(journal):
                [outcome] = await application.get_result("fetch", sequences=[sequence])
                print(f"tag={tag} sequence={sequence} outcome={outcome}")
                if "NoStoredResult" in outcome.get("error", ""):
                    await application.get_result("call", target=ledger, method="record", arguments={"tag": tag})
                elif "error" in outcome:
                    return []
        log = await cluster.read_log("ledger")
        return [] if sorted(log) == tags else [f"both payments were reported as successful, and log={log}"]


run_scenario(scenario)
