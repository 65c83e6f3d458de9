# test: fail
# test: fail --quota
# known issue: Lost data and wrong answers
# trigger: A keyed call goes to another shard, from a client whose clock is hours behind or whose quota there is full
# effect: It is acknowledged and then refused, without a dead letter.
# avoid: Await its result.
"""After `wait_for_ack`, a keyed call with a new key is delivered.

The session is in shard 1 and the ledger in shard 2. There is no fault.
  default      The client's clock is 2 hours behind. The control's clock is right.
  --quota      The nodes have `client_quota_mib=1`, and the client's 8,300 earlier keys fill it. The control has 100.
  --suspended  All clocks are right. The ledger is suspended for 61 minutes, with 3 MB of the session's calls ahead of
               the keyed one. The control resumes it after 5 s.
Except with `--quota`, the ledger's shard has removed one unrelated key, as in any cluster that is over 25 hours old.
"""

import sys
import time

from old_keys import store_expiring_key
from support import IS_CONTROL, Cluster, build_module, complete_request, run_reproduction, start_request
from vatwork import Client, errors

IS_QUOTA, IS_SUSPENDED = "--quota" in sys.argv, "--suspended" in sys.argv
SUSPENSION_S = 5 if IS_CONTROL else 61 * 60


def fill_key_quota(cluster):
    """Each session is closed, so that only the keys in the target's shard remain."""
    with Client(cluster.config_path) as client:
        for batch in range(1 if IS_CONTROL else 83):
            with client.open_session(shard=1) as session:
                ledger = session.import_name("ledger")
                for index in range(100):
                    try:
                        ledger.call_with_key(f"earlier-{batch}-{index}", "get_price")
                    except errors.InvalidRequestError:
                        return


def reproduce():
    flags = ["--client-quota-mib", "1"] if IS_QUOTA else []
    module, cluster = build_module(), Cluster(1, flags, shard_count=2)
    component = cluster.deploy_component("ledger", module, 2)["component"]
    if IS_QUOTA:
        fill_key_quota(cluster)
    else:
        store_expiring_key(cluster, component, SUSPENSION_S - 3 if IS_SUSPENDED else 1)
        time.sleep(2)
    with cluster.connect_nonblocking_client() as client:
        ledger = complete_request(complete_request(client.open_session, shard=1).import_name, "ledger")
        if IS_SUSPENDED:
            cluster.query_json("suspend", "ledger")
            for _ in range(1000):
                ledger.start_call("ignore_message", padding="x" * 3000).wait_for_ack(30)
        elif not IS_QUOTA and not IS_CONTROL:
            read_time_ns = time.time_ns
            time.time_ns = lambda: read_time_ns() - 2 * 3600 * 10**9
        payment = start_request(ledger.call_with_key, "invoice-17", "record_event", event="payment")
        payment.wait_for_ack(30)
        delivery = ledger.start_call("record_event", event="later call")
        delivery.wait_for_ack(30)
        print("both calls are acknowledged")
        if IS_SUSPENDED:
            time.sleep(SUSPENSION_S)
            cluster.query_json("resume", "ledger")
        try:
            outcome = payment.wait_for_result(30)
        except errors.RefusedError as error:
            outcome = repr(error)
        delivery.wait_for_result(30)
        events = ledger.start_call("get_events").wait_for_result(30)
    letters = cluster.list_dead_letters("ledger", "c1.0.0", "c2.0.0")
    return "payment" not in events, f"the acknowledged call got {outcome=}; {events=} {letters=}"


run_reproduction(reproduce)
