"""Exceptions, timeouts and forks in the application."""

import os
import signal
import threading

import pytest

from vatwork import Client, errors


def test_leaving_a_keyed_session_keeps_its_outcomes(cluster, client):
    name = cluster.deploy_component("counter_v1")
    for _ in range(2):
        with client.open_session(key=name, idle_timeout_s=60.5) as session:
            assert session.import_name(name).call_with_key("invoice", "increment", amount=5) == 5


def test_missing_idempotency_key_is_refused(cluster, session):
    counter = session.import_name(cluster.deploy_component("counter_v1"))
    for key in (None, ""):
        with pytest.raises(errors.EncodeError, match=f"idempotency_key={key!r}"):
            counter.call_with_key(key, "increment", amount=5)
    assert counter.call("get") == 0


def test_interrupted_submission_leaves_no_gap(cluster, client, session, monkeypatch):
    counter = session.import_name(cluster.deploy_component("counter_v1"))
    submit_request = client._driver.submit_request

    def interrupt_command(submission):
        if submission.request.session.HasField("submit"):
            raise KeyboardInterrupt
        submit_request(submission)

    with monkeypatch.context() as patch:
        patch.setattr(client._driver, "submit_request", interrupt_command)
        with pytest.raises(KeyboardInterrupt):
            counter.call("increment", amount=1)
    assert counter.start_call("increment", amount=2).wait_for_result(20) == 2


def test_pending_of_a_timeout_completes_every_step(cluster, client):
    name = cluster.deploy_component("counter_v1")
    with Client(cluster.config_path, timeout_s=0.2) as other_client:
        try:
            for node in (1, 2, 3):
                cluster.signal_node(node, signal.SIGSTOP)
            with pytest.raises(errors.ResultTimeoutError) as timeout:
                other_client.get_generation(name)
        finally:
            for node in (1, 2, 3):
                cluster.signal_node(node, signal.SIGCONT)
        assert timeout.value.pending.wait_for_result(120) == client.get_generation(name)


def test_client_of_another_process_is_refused(cluster, session, monkeypatch):
    counter = session.import_name(cluster.deploy_component("counter_v1"))
    parent_id = os.getpid()
    with monkeypatch.context() as patch:
        main_thread = threading.current_thread()
        patch.setattr(os, "getpid", lambda: parent_id + (threading.current_thread() is main_thread))
        with pytest.raises(errors.ClientClosedError, match="after fork") as refusal:
            counter.call("increment", amount=1)
    assert not refusal.value.is_outcome_unknown


def test_close_in_another_process_does_not_wait_for_the_driver(cluster, client, monkeypatch):
    session = client.open_session()
    counter = session.import_name(cluster.deploy_component("counter_v1"))
    parent_id = os.getpid()
    with monkeypatch.context() as patch:
        main_thread = threading.current_thread()
        patch.setattr(os, "getpid", lambda: parent_id + (threading.current_thread() is main_thread))
        client.close()
    assert counter.call("increment", amount=1) == 1


def test_key_with_the_reserved_prefix_is_refused(cluster, client, session):
    counter = session.import_name(cluster.deploy_component("counter_v1"))
    with pytest.raises(errors.EncodeError, match="reserved"):
        counter.call_with_key("\0invoice", "increment", amount=5)
    with pytest.raises(errors.EncodeError, match="reserved"):
        client.open_session(key="\0payments")
    assert counter.call("get") == 0


@pytest.mark.parametrize("key", [None, "refusals"])
def test_leaving_a_session_reports_only_unread_refusals(cluster, client, key):
    name = cluster.deploy_component("counter_v1")

    def start_refused_calls(read_count):
        with client.open_session(key=key) as session:
            counter = session.import_name(name)
            session.release_references(counter)
            calls = [counter.start_call("get") for _ in range(2)]
            expected_errors = (errors.InvalidRequestError, errors.PredecessorRefusedError)
            for call, expected_error in (
                2 * list(zip(calls, expected_errors, strict=True))[:read_count]
            ):
                with pytest.raises(expected_error):
                    call.wait_for_ack()

    start_refused_calls(read_count=2)
    with pytest.raises(errors.InvalidRequestError):
        start_refused_calls(read_count=1)
