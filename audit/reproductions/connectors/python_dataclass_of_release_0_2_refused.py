# test: pass
# test: pass --mapping
"""A `dict` dataclass whose entries repeat its fields must still be sent, as release 0.2 sent it.

It fills its entries from `asdict`, which converts a nested dataclass. With `--mapping`, it is a `Mapping` that wraps
a dictionary, which must be refused or sent as its entries whether or not it is empty. The control has no nested dataclass.
"""

import sys
from collections.abc import Mapping
from dataclasses import asdict, dataclass

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors


@dataclass
class Price:
    cents: int


@dataclass
class Order(dict):
    price: Price | dict

    def __post_init__(self):
        self.update(asdict(self))


@dataclass
class Positions(Mapping):
    entries: dict

    def __getitem__(self, key):
        return self.entries[key]

    def __iter__(self):
        return iter(self.entries)

    def __len__(self):
        return len(self.entries)


async def scenario():
    value = Order({"cents": 5} if IS_CONTROL else Price(5))
    if is_mapping := "--mapping" in sys.argv and not IS_CONTROL:
        value = Positions({})
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        with Client(cluster.create_client_config()) as client:
            try:
                received = client.open_session().import_name("ledger").call("echo", value=value)
            except errors.EncodeError as error:
                return [] if is_mapping else [f"{value!r} got {error!r}"]
        return [] if received == dict(value) else [f"{value!r} arrived as {received!r}"]


run_scenario(scenario)
