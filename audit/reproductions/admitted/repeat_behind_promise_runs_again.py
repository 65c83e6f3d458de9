# test: fail
# known issue: Lost data and wrong answers
# trigger: A repeat outlasts its session's retention, or waits for a promise until its key has expired
# effect: The call runs again.
# avoid: Send the time of the first attempt, and do not pipeline keyed calls.
"""A repeat that was acknowledged while its key was stored must not run, however long its promise takes.

A second session repeats a keyed call on an unresolved promise of the ledger. The key's row then expires, which the script
brings forward from 25 hours, and the promise resolves. In the control the row stays.
"""

from old_keys import expire_keys
from support import IS_CONTROL, Cluster, build_module, complete_request, run_reproduction, start_request
from vatwork import errors


def reproduce():
    module, cluster = build_module(), Cluster(1)
    component = cluster.deploy_component("ledger", module)["component"]
    payment = ("invoice-17", "record_event")
    cluster.connect_client().open_session().import_name("ledger").call_with_key(*payment, event="payment")
    with cluster.connect_nonblocking_client() as client:
        ledger = complete_request(complete_request(client.open_session).import_name, "ledger")
        (promise,) = complete_request(ledger.call, "list_lookups")
        repeat = start_request(promise.call_with_key, *payment, event="payment")
        repeat.wait_for_ack(30)
        if not IS_CONTROL:
            expire_keys(cluster, component)
        cluster.call_method("ledger", "finish_lookups")
        try:
            outcome = repeat.wait_for_result(30)
        except errors.RefusedError as error:
            outcome = type(error).__name__
    events = cluster.get_events("ledger")
    return events != ["payment"], f"the repeat got {outcome=}; {events=}"


run_reproduction(reproduce)
