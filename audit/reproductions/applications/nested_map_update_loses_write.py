# test: pass
"""A delivery's writes commit together, and a collection's operations take effect directly.

A transfer updates two nested maps, one inside the other's closure. Both handles designate one map if the source is the
destination. An object would panic on the conflicting borrow. The control transfers between two accounts.
"""

from support import IS_CONTROL, build_module, run_scenario, start_single_node

CALL = "components/ledger/call/"


async def check_total() -> list[str]:
    async with start_single_node() as cluster:
        await cluster.deploy_name("ledger", build_module("sdk_cases"))
        for account in ("a", "b"):
            await cluster.get_result(CALL + "open_account", {"account": account, "asset": "CNY", "amount": 100})
        arguments = {"source": "a", "destination": "b" if IS_CONTROL else "a", "asset": "CNY", "amount": 60}
        status, _ = await cluster.send_request(CALL + "transfer", arguments)
        total = await cluster.get_result(CALL + "get_total")
        return [] if total == 200 else [f"the transfer got {status=}, and {total=}, expected=200"]


run_scenario(check_total, [("sdk_cases",)])
