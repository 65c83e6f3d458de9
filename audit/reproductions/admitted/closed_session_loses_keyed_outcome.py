# test: fail
# known issue: Lost data and wrong answers
# trigger: A token rotation or a restore follows a move, or a keyed call's session is closed
# effect: The outcome of a call that ran answers 404.
# avoid: Ask the component whether the call ran.
"""The repeat of a keyed call that ran must be able to learn its outcome.

Two runs of the manual's `with Client() as client, client.open_session() as session` make the same keyed call. The second
is told to fetch the result from the first session, which is gone. In the control the sessions have a key.
"""

import re

from support import IS_CONTROL, Cluster, build_module, run_reproduction
from vatwork import Client, errors


def reproduce():
    module, cluster = build_module(), Cluster()
    cluster.deploy_component("ledger", module)

    def pay_invoice():
        with (
            Client(cluster.config_path) as client,
            client.open_session(key="payments" if IS_CONTROL else None) as session,
        ):
            ledger = session.import_name("ledger")
            return ledger.call_with_key("invoice-17", "record_with_receipt", event="payment", receipt_bytes=4)

    receipt = pay_invoice()
    try:
        return pay_invoice() != receipt, "the repeat got the receipt"
    except errors.ConflictError as error:
        session = re.search(r"session=([\w.]+)", str(error))[1]
        status, body = cluster.send_http(f"sessions/{session}/results/invoice-17", method="GET")
        return status != 200, f"the repeat got {error}; the fetch got {status} {body}"


run_reproduction(reproduce)
