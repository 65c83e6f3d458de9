# test: pass
"""A keyed call must run only once, although a session that was opened before its name moved repeats it.

Two workers share the session key `payments` in the shard of `ledger`, import `ledger` and `bank`, and pay through
`bank`, which never moves. The first starts before `ledger` is deployed again in another shard, and the second afterwards.
The second makes a payment and exits. Only then does the first repeat it. The control deploys in the same shard.
"""

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors


def import_bank(client: Client):
    session = client.open_session(shard=client.find_shard("ledger"), key="payments", takes_over=False)
    session.import_name("ledger")
    return session.import_name("bank")


def send_payment(bank) -> int | str:
    try:
        return bank.call_with_key("invoice-17", "record", tag="payment")
    except errors.ConflictError as error:
        assert error.is_outcome_unknown, error
        return "unknown"


async def scenario():
    async with start_cluster(1, shard_count=2) as cluster:
        for name in ("ledger", "bank"):
            await cluster.deploy_probe(name, 1)
        with Client(cluster.create_client_config()) as first_client:
            bank = import_bank(first_client)
            await cluster.query_json("terminate", "ledger")
            await cluster.deploy_probe("ledger", 1 if IS_CONTROL else 2)
            with Client(cluster.create_client_config()) as second_client:
                assert send_payment(import_bank(second_client)) == 0
            repeat = send_payment(bank)
        log = await cluster.read_log("bank")
        return [] if log == ["payment"] else [f"the repeat got result={repeat} and left {log=}"]


run_scenario(scenario)
