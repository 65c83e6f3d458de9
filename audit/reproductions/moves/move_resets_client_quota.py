# test: fail
# known issue: Lost data and wrong answers
# trigger: A move is in progress during `drain-shard`, or carries a closed session's dead letters
# effect: The shard is reported as empty and then receives a component. The client's quota is reset.
# avoid: Repeat the drain after moves have ended.
"""The dead letters of a client's closed sessions must count toward its quota, also after their component has moved.

With `client_quota_mib=1`, each round sends failing messages in short sessions until the quota refuses one, and then
moves the component. The control has no moves.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction
from vatwork import errors

ROUND_COUNT, MAX_SESSION_COUNT, MESSAGE_BYTES = 6, 40, 60_000


def send_until_refused(client):
    for _ in range(MAX_SESSION_COUNT):
        try:
            with client.open_session(shard=1) as session:
                session.import_name("account").send("refuse_message", payload=bytes(MESSAGE_BYTES))
        except errors.InvalidRequestError as error:
            assert "client_quota_bytes" in str(error), error
            return
    raise AssertionError("the quota refused nothing")


def reproduce():
    module, cluster = build_module(), Cluster(3, ["--client-quota-mib", "1"], shard_count=3)
    cluster.deploy_component("account", module, 1)
    client, letter_counts = cluster.connect_client(), []
    for index in range(ROUND_COUNT):
        send_until_refused(client)
        letter_counts.append(cluster.query_json("inspect", "account")["summary"]["dead_letter_count"])
        if not IS_CONTROL:
            cluster.query_json("move", "account", "--shard", 2 - index % 2)
        time.sleep(1)
    stored_mib = letter_counts[-1] * MESSAGE_BYTES / 2**20
    return stored_mib > 2, f"with client_quota_mib=1: {letter_counts=} {stored_mib=:.1f}"


run_reproduction(reproduce)
