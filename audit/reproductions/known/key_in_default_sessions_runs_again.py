# test: pass
# test: pass --redeploy
"""Processes of one client repeat an idempotency key in sessions without a key, in each shard. The call must run once.

With `--redeploy` the name is deployed again before each repeat: in its shard, in another, and by default.
In the control all processes open one session by its key.
"""

import sys

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction
from vatwork import Client, errors


def send_payment(cluster, shard) -> None:
    with Client(cluster.config_path) as client:
        session = client.open_session(key="payments") if IS_CONTROL else client.open_session(shard=shard)
        try:
            session.import_name("counter").call_with_key("invoice-17", "increment", amount=5)
        except errors.ConflictError as error:
            assert error.is_outcome_unknown, error


def reproduce():
    cluster = Cluster(1, shard_count=3)
    component = cluster.deploy_component("counter", COUNTER_V1, 1)["component"]
    send_payment(cluster, 2)
    total = 0
    for placement in [("--shard", 1), ("--shard", 3), *[()] * 4]:
        if "--redeploy" in sys.argv:
            total += cluster.call_method("counter", "get")
            cluster.query_json("terminate", "counter")
            deployment = cluster.query_json("deploy", "counter", COUNTER_V1, "--replaces", component, *placement)
            component = deployment["component"]
            assert placement or component.startswith("c3."), f"{component=} is not in the shard of its keys"
        for shard in (1, 2, 3):
            send_payment(cluster, shard)
    total += cluster.call_method("counter", "get")
    return total != 5, f"one idempotency key left {total=}, expected=5"


run_reproduction(reproduce)
