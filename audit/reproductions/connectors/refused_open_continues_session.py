# test: pass
"""A `POST /sessions` that is refused with `outcome_unknown: false` must not continue an ended session.

A closed session that stores a key is opened with a shorter `idle_timeout_s`, and then with a longer one. The control
leaves out the request with the shorter one.
"""

from support import IS_CONTROL, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)

        def open_session(idle_timeout_s: int):
            return cluster.send_request("sessions", {"idle_timeout_s": idle_timeout_s}, key="desk")

        session = "sessions/" + (await open_session(3600))[1]["session"]
        root = f"{session}/references/{await cluster.import_root(session, 'bank')}"
        await cluster.get_result(f"{root}/call/record", {"tag": "payment"}, key="invoice-17")
        await cluster.get_result(session, method="DELETE")
        shorter = None if IS_CONTROL else await open_session(600)
        if shorter and shorter[0] == 200:
            return []
        longer = await open_session(7200)
        return [] if longer[0] == 200 else [f"after the refusal {shorter}, idle_timeout_s=7200 got {longer}"]


run_scenario(scenario)
