"""A signal handler runs before each bytecode instruction of an operation in turn."""

import asyncio
import contextlib
import itertools
import math
import sys

import pytest

from vatwork import Client, errors

pytestmark = pytest.mark.filterwarnings("error::pytest.PytestUnhandledThreadExceptionWarning")
TIMEOUT_S = 60


def run_with_handler(operation, instruction_index, handler):
    """Returns whether `operation` reached the instruction before which `handler` runs."""
    indexes, has_run = itertools.count(), False

    def trace_instruction(frame, event, _argument):
        nonlocal has_run
        frame.f_trace_opcodes = True
        if event == "opcode" and next(indexes) == instruction_index:
            has_run = True
            handler()
        return trace_instruction

    sys.settrace(trace_instruction)
    try:
        operation()
    except KeyboardInterrupt:
        assert has_run
    finally:
        sys.settrace(None)
    return has_run


def raise_interrupt():
    raise KeyboardInterrupt


def run_at_each_instruction(operation, handler, check_state):
    for instruction_index in itertools.count():
        has_run = run_with_handler(operation, instruction_index, handler)
        check_state()
        if not has_run:
            assert instruction_index > 100
            return


@pytest.mark.parametrize("sheds_load", [False, True])
def test_interrupted_call_leaves_the_session_usable_and_no_capacity_in_use(cluster, sheds_load):
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        session = client.open_session(shard=1, sheds_load=sheds_load)
        counter = session.import_name(cluster.deploy_component("counter_v1"))

        def call_counter():
            with contextlib.suppress(errors.OverloadedError):
                counter.call("increment", amount=1)

        run_at_each_instruction(call_counter, raise_interrupt, call_counter)
        session.close()
        assert client._budgets[sheds_load].unacknowledged_bytes == 0
        assert [window.unsent_count for window in session._windows._windows.values()] == [0]


def test_signal_handler_can_make_a_call_during_another(cluster):
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        counter = client.open_session(shard=1).import_name(cluster.deploy_component("counter_v1"))
        totals = []

        def call_counter():
            totals.append(counter.call("increment", amount=1))

        run_at_each_instruction(call_counter, call_counter, lambda: None)
        assert sorted(totals) == list(range(1, len(totals) + 1))


def test_interrupted_close_can_be_repeated(cluster):
    clients = [Client(cluster.config_path, timeout_s=TIMEOUT_S)]

    def close_again():
        clients[0].close()
        with pytest.raises(errors.ClientClosedError):
            clients[0].open_session()
        clients[0] = Client(cluster.config_path, timeout_s=TIMEOUT_S)

    run_at_each_instruction(lambda: clients[0].close(), raise_interrupt, close_again)
    clients[0].close()


def test_timeouts_and_cancellations_leave_no_waiter(cluster, session):
    name = cluster.deploy_component("counter_v1")
    cluster.run_command("suspend", name)
    pending = session.import_name(name).start_call("increment", amount=1)
    with pytest.raises(errors.ResultTimeoutError):
        pending.wait_for_result(0.001)
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(pending, 0.001))
    assert not pending._submission.waiters
    cluster.run_command("resume", name)
    assert pending.wait_for_result(math.inf) == 1
