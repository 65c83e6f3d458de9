"""Several processes that open one session."""

import uuid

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
