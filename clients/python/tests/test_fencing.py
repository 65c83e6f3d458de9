"""Several processes that open one session."""

import contextlib
import gc
import time
import uuid
import weakref

import pytest

from vatwork import Client, errors


def test_reopening_fences_the_previous_process(cluster, client):
    name, key = cluster.deploy_component("counter_v1"), uuid.uuid4().hex
    with Client(cluster.config_path) as previous_client:
        previous_session = previous_client.open_session(key=key)
        previous = previous_session.import_name(name)
        assert previous.call("increment", amount=1) == 1
        counter = client.open_session(key=key).import_name(name)
        with pytest.raises(errors.SessionFencedError):
            previous.call("increment", amount=1)
        with pytest.raises(errors.SessionFencedError):
            previous.call_with_key("invoice", "increment", amount=1)
        previous_session.close()
    assert counter.call("increment", amount=1) == 2


def test_processes_share_a_session_for_keyed_calls(cluster, client):
    name, key = cluster.deploy_component("counter_v1"), uuid.uuid4().hex
    first = client.open_session(key=key).import_name(name)
    owner = client.open_session(key=key).import_name(name)
    last = client.open_session(key=key, takes_over=False).import_name(name)
    assert owner.call("increment", amount=1) == 1
    for counter in (first, owner, last):
        assert counter.call_with_key("invoice", "increment", amount=1) == 2
    with pytest.raises(errors.SessionFencedError):
        last.call("increment", amount=1)


def test_open_without_a_process_is_refused_and_leaves_the_session_usable(
    cluster, client, monkeypatch
):
    name, key = cluster.deploy_component("counter_v1"), uuid.uuid4().hex
    counter = client.open_session(key=key).import_name(name)
    with monkeypatch.context() as patch:
        patch.setattr("vatwork.client.generate_process_id", lambda: 0)
        with pytest.raises(errors.InvalidRequestError, match="upgrade the client library"):
            client.open_session(key=key, takes_over=False)
    assert counter.call("increment", amount=1) == 1


def test_keyed_call_with_an_expired_deadline_does_not_run(cluster, client):
    session = client.open_session()
    counter = session.import_name(cluster.deploy_component("counter_v1"))
    assert counter.call_with_key("first", "increment", amount=1) == 1
    assert session._key_deadline > 0
    session._key_deadline = 1
    with pytest.raises(errors.NotFoundError) as refusal:
        counter.call_with_key("second", "increment", amount=1)
    assert refusal.value.is_outcome_unknown
    assert counter.call_with_key("first", "increment", amount=1) == 1
    assert counter.call("get") == 1


def test_key_deadline_advances_while_the_session_is_busy(cluster, client):
    counter = client.open_session(idle_timeout_s=8).import_name(
        cluster.deploy_component("counter_v1")
    )
    end_time = time.monotonic() + 9
    while time.monotonic() < end_time:
        counter.call("get")
    assert counter.call_with_key("invoice", "increment", amount=1) == 1


def test_leaving_a_fenced_session_reports_its_unsaved_call(cluster, client):
    name, key = cluster.deploy_component("counter_v1"), uuid.uuid4().hex
    session = client.open_session(key=key)
    counter = session.import_name(name)
    client.open_session(key=key)
    with pytest.raises(errors.SessionFencedError), session:
        counter.start_call("increment", amount=1)


def test_left_session_is_freed_with_its_last_reference(client):
    with client.open_session(key=uuid.uuid4().hex) as session:
        get_session = weakref.ref(session)
    assert client._driver.maintenance_tasks
    del session
    end_time = time.monotonic() + 30
    while client._driver.maintenance_tasks and time.monotonic() < end_time:
        time.sleep(0.05)
    assert get_session() is None
    assert not client._driver.maintenance_tasks


def test_left_session_is_freed_without_the_cyclic_collector(cluster, client):
    name = cluster.deploy_component("counter_v1")

    def use_session():
        with client.open_session(key=uuid.uuid4().hex) as session:
            counter = session.import_name(name)
            counter.call("increment", amount=1)
            with contextlib.suppress(errors.NoSuchMethodError):
                counter.call("missing_method")
            with contextlib.suppress(errors.NotFoundError):
                session.import_name("missing-component")
        return weakref.ref(session)

    gc.disable()
    try:
        get_session, end_time = use_session(), time.monotonic() + 30
        while get_session() is not None and time.monotonic() < end_time:
            time.sleep(0.05)
        assert get_session() is None
    finally:
        gc.enable()
