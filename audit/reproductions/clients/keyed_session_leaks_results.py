# test: pass
"""A program that reads all of its results inside the `with` block of a keyed session must not fill its client's quota.

Each run makes one keyed call, and reads two reports without a key. The control calls `close()` before it leaves the block.
"""

import asyncio

from harness import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client
from vatwork.errors import VatworkError

RUN_COUNT = 40
REPORT = "x" * 200_000


def run_application(config, invoice: str) -> None:
    with Client(config, timeout_s=10) as client, client.open_session(key="nightly", idle_timeout_s=86_400) as session:
        bank = session.import_name("bank")
        bank.call_with_key(invoice, "record", tag=invoice)
        for _ in range(2):
            bank.call("echo", value=REPORT)
        if IS_CONTROL:
            session.close()


async def scenario():
    async with start_cluster(1, shard_count=1, node_flags=("--client-quota-mib", "4")) as cluster:
        await cluster.deploy_probe("bank", 1)
        config = cluster.create_client_config()
        for index in range(RUN_COUNT):
            try:
                await asyncio.to_thread(run_application, config, f"invoice-{index}")
            except VatworkError as error:
                print((await cluster.run_command("session", "list")).stdout)
                return [f"run={index} failed with {error!r}"]
        return []


run_scenario(scenario)
