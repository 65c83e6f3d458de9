"""Refusals for overload."""

import contextlib
import signal
import threading
from collections import deque

import pytest

from vatwork import Client, errors
from vatwork._window import MAX_QUEUE_DELAY_S, ClientBudget, Windows


def acquire_permit(window, now):
    window.wait_for_capacity(now, 0)
    permit = window.issue_permit(now, 0)
    permit.enter_window()
    return permit


def acquire_all_permits(windows, now, order_group, method="add"):
    permits, window = [], windows.get_window(now, order_group, method)
    with contextlib.suppress(errors.OverloadedError):
        while True:
            permits.append(acquire_permit(window, now))
    return permits


def test_refusals_cut_the_limit_once_and_only_for_their_target_and_method():
    windows, overload = Windows(ClientBudget(), sheds_load=True), errors.Overload("target_queue")
    permits = acquire_all_permits(windows, 0, 1)
    assert len(permits) == 32_768
    for permit in permits:
        permit.report_overload(0, overload, 0)
        permit.release(is_answered=True)
    assert len(acquire_all_permits(windows, 0, 1)) == 24_576
    with pytest.raises(errors.OverloadedError) as refusal:
        windows.get_window(0, 1, "add").wait_for_capacity(0, 0)
    assert refusal.value.overload == overload
    assert acquire_all_permits(windows, 0, 1, "read")
    assert acquire_all_permits(windows, 0, 2)


def test_delay_in_the_targets_queue_cuts_the_limit_in_proportion():
    window = Windows(ClientBudget(), sheds_load=True).get_window(0, 1, "add")
    permits = [acquire_permit(window, 0) for _ in range(1000)]
    permits[-1].report_overload(10 * MAX_QUEUE_DELAY_S, errors.Overload("target_queue"), 0)
    assert window.get_limit(10 * MAX_QUEUE_DELAY_S) == pytest.approx(100)


@pytest.mark.parametrize(("offered_count", "stall_ms"), [(30, range(0)), (7, range(1000, 2500))])
def test_queue_in_the_client_is_kept_short_and_a_stall_refuses_nothing(offered_count, stall_ms):
    """A link sends 10 messages in 10 ms, except in `stall_ms`."""
    window = Windows(ClientBudget(), sheds_load=True).get_window(0, 1, "add")
    queue, refusal_count, delays_s = deque(), 0, []
    for time_ms in range(0, 10_000, 10):
        now = time_ms / 1000
        for _ in range(offered_count):
            try:
                queue.append(acquire_permit(window, now))
            except errors.OverloadedError:
                refusal_count += 1
        for _ in range(0 if time_ms in stall_ms else min(10, len(queue))):
            permit = queue.popleft()
            permit.report_attempt(now)
            permit.release(is_answered=True)
            delays_s.append(now - permit.entry_time)
    assert (refusal_count > 0) == (offered_count > 10)
    assert len(delays_s) == 1000 * min(offered_count, 10)
    assert max(delays_s[-1000:]) < 2 * MAX_QUEUE_DELAY_S


@pytest.mark.parametrize(("slow_end_ms", "is_refused"), [(4800, False), (10_000, True)])
def test_slow_link_refuses_only_after_two_seconds(slow_end_ms, is_refused):
    """From 3 s on, a link that sends 10 messages in 10 ms sends 1."""
    window = Windows(ClientBudget(), sheds_load=True).get_window(0, 1, "add")
    queue, refusal_times_ms = deque(), []
    for time_ms in range(0, 10_000, 10):
        now = time_ms / 1000
        try:
            queue.extend(acquire_permit(window, now) for _ in range(6))
        except errors.OverloadedError:
            refusal_times_ms.append(time_ms)
        for _ in range(min(1 if 3000 <= time_ms < slow_end_ms else 10, len(queue))):
            permit = queue.popleft()
            permit.report_attempt(now)
            permit.release(is_answered=True)
    assert [5000 <= time_ms < 5500 for time_ms in refusal_times_ms[:1]] == [True] * is_refused


@pytest.mark.parametrize(("latency_ms", "max_time_ms"), [(2, 10), (10, 50), (50, 300), (95, 300)])
def test_prompt_answers_remove_the_limit_within_300_ms(latency_ms, max_time_ms):
    window = Windows(ClientBudget(), sheds_load=True).get_window(0, 1, "add")
    permit = acquire_permit(window, 0)
    permit.report_overload(0, errors.Overload("target_queue"), 1)
    permit.release(is_answered=True)
    queue, last_refusal_ms = deque(), 0
    for time_ms in range(1, 1000):
        now = time_ms / 1000
        while queue and queue[0].entry_time <= (time_ms - latency_ms) / 1000:
            queue[0].report_answer(now)
            queue.popleft().release(is_answered=True)
        # A burst shows whether a limit remains.
        call_count = 5000 if time_ms == 500 else 2
        try:
            queue.extend(acquire_permit(window, now) for _ in range(call_count))
        except errors.OverloadedError:
            last_refusal_ms = time_ms
    assert 1 <= last_refusal_ms <= max_time_ms


def test_default_session_reaches_other_targets_beside_a_full_queue(cluster, client):
    names = [cluster.deploy_component("counter_v1") for _ in range(2)]
    with client.open_session(shard=client.find_shard(names[0])) as session:
        counter, bystander = map(session.import_name, names)
        cluster.run_command("suspend", names[0])
        calls = [counter.start_call("increment", amount=1) for _ in range(18_000)]
        calls[16_383].wait_for_ack()
        assert [bystander.call("increment", amount=1) for _ in range(3)] == [1, 2, 3]
        cluster.run_command("resume", names[0])
        assert [call.wait_for_result() for call in calls] == list(range(1, 18_001))


def test_excess_calls_are_refused_and_only_the_others_run_in_order(cluster, client):
    name, bystander_name = (cluster.deploy_component("counter_v1") for _ in range(2))
    with client.open_session(shard=1, sheds_load=True) as session:
        counter = session.import_name(name)
        cluster.run_command("suspend", name)
        saved_calls, retry_delays = [], []
        while len(saved_calls) < 16_384 or not retry_delays:
            calls = []
            try:
                calls.extend(counter.start_call("increment", amount=1) for _ in range(1000))
            except errors.OverloadedError as refusal:
                retry_delays.append(refusal.retry_after_s)
            for call in calls:
                try:
                    call.wait_for_ack()
                    saved_calls.append(call)
                except errors.OverloadedError as refusal:
                    retry_delays.append(refusal.retry_after_s)
        assert min(retry_delays) > 0
        with pytest.raises(errors.OverloadedError) as full_queue:
            counter.call_with_key("key", "increment", amount=1)
        assert full_queue.value.overload.cause == "queue_bytes"
        with client.open_session(shard=1) as other_session:
            assert other_session.import_name(bystander_name).call("increment", amount=1) == 1

        cluster.run_command("resume", name)
        assert [call.wait_for_result() for call in saved_calls] == list(range(1, 16_385))
        assert counter.call_with_key("key", "increment", amount=1) == 16_385


@pytest.mark.parametrize("read_index", [0, 1])
def test_calls_fail_after_a_refusal_until_one_of_their_errors_is_read(cluster, client, read_index):
    names = [cluster.deploy_component("counter_v1") for _ in range(3)]
    with client.open_session() as session:
        counter, bystander, released = map(session.import_name, names)
        session.release_references(released)
        saved_call = counter.start_call("increment", amount=1)
        refused_calls = [counter.start_call("increment", amount=value) for value in (released, 1)]
        assert (saved_call.wait_for_result(), bystander.call("increment", amount=1)) == (1, 1)
        refused_calls.append(counter.start_call("increment", amount=1))
        expected_errors = [errors.InvalidRequestError, *[errors.PredecessorRefusedError] * 2]
        with pytest.raises(expected_errors[read_index]):
            refused_calls[read_index].wait_for_result()
        assert counter.call("increment", amount=1) == 2
        for call, expected in zip(refused_calls, expected_errors, strict=True):
            with pytest.raises(expected):
                call.wait_for_result()


def test_default_session_blocks_while_its_buffer_is_full_and_loses_no_call(cluster, monkeypatch):
    monkeypatch.setattr("vatwork._window.MAX_UNACKNOWLEDGED_BYTES", 100_000)
    with Client(cluster.config_path) as client:
        counter = client.open_session(shard=1).import_name(cluster.deploy_component("counter_v1"))
        calls = []

        def signal_nodes(signal_number):
            for node in (1, 2, 3):
                cluster.signal_node(node, signal_number)

        signal_nodes(signal.SIGSTOP)
        try:
            client._driver.timeout_s = 0.1
            with pytest.raises(errors.OverloadedError, match="client_queue"):
                calls.extend(counter.start_call("increment", amount=1) for _ in range(100_000))
        finally:
            threading.Timer(0.1, signal_nodes, [signal.SIGCONT]).start()
        client._driver.timeout_s = 120
        calls.extend(counter.start_call("increment", amount=1) for _ in range(1000))
        assert [call.wait_for_result() for call in calls] == list(range(1, len(calls) + 1))
