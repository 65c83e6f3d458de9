# test: pass
"""The Python client must refuse an invalid parameter with a `VatworkError`. A key of `None` must not run a call twice.

The control passes valid parameters.
"""

from support import IS_CONTROL, build_fixture, deploy_fixture, read_log, run_scenario, start_cluster
from vatwork import Client, errors


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_fixture(cluster, "bank")
        violations = []
        with Client(cluster.create_client_config()) as client:
            bank = client.open_session(key="payments").import_name("bank")
            operations = [
                *(
                    lambda key=key: bank.call_with_key(key, "record", tag="payment")
                    for key in (["17"] * 2 if IS_CONTROL else [None, None, 17])
                ),
                *(
                    lambda timeout_s=timeout_s: client.open_session(idle_timeout_s=timeout_s)
                    for timeout_s in ([60] if IS_CONTROL else [86_400.0, -1])
                ),
            ]
            for operation in operations:
                try:
                    operation()
                except errors.VatworkError:
                    assert not IS_CONTROL
                except Exception as error:
                    violations.append(f"{error!r} is not a VatworkError")
        if len(log := await read_log(cluster, "bank")) > 1:
            violations.append(f"a repeated call_with_key has deliveries={log}")
        return violations


build_fixture()
run_scenario(scenario)
