# test: pass
"""A `UserDict` dataclass must be refused or arrive as its entries, whether or not it is empty.

Its one field is `data`, which holds a `UserDict`'s entries. The trigger is an empty one. The control is not a dataclass.
"""

from collections import UserDict
from dataclasses import dataclass

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors


@dataclass
class Positions(UserDict):
    data: dict


async def scenario():
    violations = []
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        with Client(cluster.create_client_config()) as client:
            ledger = client.open_session().import_name("ledger")
            for entries in [{}, {"gold": 5}]:
                try:
                    received = ledger.call("echo", value=(UserDict if IS_CONTROL else Positions)(entries))
                except errors.EncodeError as error:
                    print(f"{entries=} got {error!r}")
                    continue
                if received != entries:
                    violations.append(f"{entries=} arrived as {received!r}")
    return violations


run_scenario(scenario)
