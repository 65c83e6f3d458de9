# test: pass
"""A pipelined call must not run after an unread refusal of a call to a released object of the same component.

In the control the first call is refused for a released argument instead.
"""

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction
from vatwork import errors


def find_refusal(call):
    try:
        call.wait_for_result()
    except errors.RefusedError as error:
        return error
    return None


def reproduce():
    cluster = Cluster(1)
    cluster.deploy_component("bank", COUNTER_V1.with_name("test_bank.wasm"), balance=100)
    session = cluster.connect_client().open_session()
    bank = session.import_name("bank")
    escrow = bank.call("open_escrow", amount=0, counterparty=bank)
    session.release_references(escrow)
    if IS_CONTROL:
        first_call = bank.start_call("open_escrow", amount=1, counterparty=escrow)
    else:
        first_call = escrow.start_call("close")
    second_refusal = find_refusal(bank.start_call("open_escrow", amount=10, counterparty=bank))
    first_refusal = find_refusal(first_call)
    assert first_refusal, "the first call was not refused"
    balance = cluster.call_method("bank", "get_balance")
    return balance != 100, f"{first_refusal=} {second_refusal=} {balance=}"


run_reproduction(reproduce)
