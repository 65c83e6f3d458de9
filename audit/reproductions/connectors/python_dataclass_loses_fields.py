# test: pass
# test: pass --class
"""Python must send a dataclass instance as the structure of its fields, and refuse a dataclass itself.

The argument is a dataclass that derives from `dict`, as is done to make one JSON-serializable. With `--class`, it is the
class instead of an instance. The control passes an instance of a plain dataclass.
"""

import sys
from dataclasses import dataclass

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors


@dataclass
class Order:
    limit: int | None = None


@dataclass
class DictionaryOrder(dict):
    limit: int | None = None


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        order = Order(limit=5) if IS_CONTROL else Order if "--class" in sys.argv else DictionaryOrder(limit=5)
        with Client(cluster.create_client_config()) as client:
            try:
                received = client.open_session().import_name("ledger").call("echo", value=order)
            except errors.EncodeError:
                return []
        return [] if received == {"limit": 5} else [f"{order!r} arrived as {received!r}"]


run_scenario(scenario)
