# test: pass
# test: pass --keyed-first
"""In a default session, no call runs after an unread refused one to its target.

The first call has a released reference as an argument, so it is refused. The second call has a key. With `--keyed-first`
the refused call has the key instead. In the control neither has one.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, complete_request, run_reproduction, start_request
from vatwork import errors


def reproduce():
    module, cluster = build_module(), Cluster(1)
    for name in ("ledger", "other"):
        cluster.deploy_component(name, module)
    keyed_index = None if IS_CONTROL else int("--keyed-first" not in sys.argv)
    with cluster.connect_nonblocking_client() as client:
        session = complete_request(client.open_session)
        ledger, other = (complete_request(session.import_name, name) for name in ("ledger", "other"))
        complete_request(session.release_references, other)
        calls = [("send_event", {"target": other, "event": "debit"}), ("record_event", {"event": "credit"})]
        pendings = [
            start_request(ledger.call_with_key, "invoice-17", method, **arguments)
            if index == keyed_index
            else ledger.start_call(method, **arguments)
            for index, (method, arguments) in enumerate(calls)
        ]
        outcomes = []
        for pending in reversed(pendings):
            try:
                outcomes.insert(0, pending.wait_for_result(10))
            except errors.RefusedError as error:
                outcomes.insert(0, type(error).__name__)
    assert outcomes[0] == "InvalidRequestError", outcomes
    events = cluster.get_events("ledger")
    return events, f"{outcomes=} {events=}"


run_reproduction(reproduce)
