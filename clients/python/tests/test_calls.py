"""Values, references and sessions."""

import asyncio
import dataclasses
import math
import re
import time
import uuid
from collections import OrderedDict, defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from decimal import Decimal
from pathlib import Path

import pytest

from vatwork import Client, errors


def test_examples_of_the_manual_run(cluster, monkeypatch):
    cluster.run_command("deploy", "counter", "counter_v1.wasm")
    cluster.run_command("deploy", "bank", "test_bank.wasm", '{"balance": 10}')
    monkeypatch.setenv("VATWORK_CONFIG", str(cluster.config_path))
    manual = (Path(__file__).parents[3] / "docs/python.md").read_text(encoding="utf-8")
    exec("".join(re.findall(r"```python\n(.*?)```", manual, re.DOTALL)), {})
    assert cluster.run_command("call", "counter", "get") == 107


def test_trace_of_a_call_finds_its_log_record(cluster, session):
    probe = session.import_name(cluster.deploy_component("test_probe"))
    calls = [probe.start_call("run", actions=[{"Log": text}]) for text in ("first", "second")]
    calls[1].wait_for_result()
    events = cluster.run_command("trace", str(calls[0].trace))
    assert [event["log"]["message"] for event in events] == ["first"]


def test_values_survive_a_round_trip(cluster, session):
    catalog = session.import_name(cluster.deploy_component("test_catalog"))
    value = {
        "integers": [2**64 - 1, 2**128 - 1, -(2**127)],
        "scalars": [None, True, 0.1, math.inf, "zähler\n", b"\x00\xff"],
        "maps": [{1: 2}, {"$ref": "object:1.1"}],
        "reference": catalog,
    }
    assert catalog.call("echo_value", value=value) == value
    order = dataclasses.make_dataclass("Order", ["owner", "tags"])(catalog, {"urgent"})
    assert catalog.call("echo_value", value=order) == {"owner": catalog, "tags": ["urgent"]}
    duration = timedelta(days=1, milliseconds=1500)
    assert catalog.call("echo_value", value=duration) == {"secs": 86_401, "nanos": 500_000_000}


def test_invalid_request_is_not_sent_and_leaves_the_session_usable(cluster, client, session):
    name = cluster.deploy_component("counter_v1")
    counter = session.import_name(name)
    cyclic_list = []
    cyclic_list.append(cyclic_list)
    for amount, expected_cause in [
        (object(), "type=object"),
        (Decimal("1.5"), "type=Decimal"),
        (uuid.uuid4(), "type=UUID"),
        (timedelta(seconds=-1), "negative duration"),
        (cyclic_list, "cannot encode"),
        (bytes(2 << 20), "body_bytes="),
        ([counter] * 5000, "slot_count=5000"),
        (client.open_session().import_name(name), "another session"),
    ]:
        with pytest.raises(errors.EncodeError, match=expected_cause):
            counter.call("increment", amount=amount)
    with pytest.raises(errors.VatworkError, match="method"):
        counter.call("")
    with pytest.raises(errors.NotFoundError, match="missing"):
        session.import_name("missing")
    counter.send("increment", amount=2)
    assert counter.call("get") == 2


def test_released_reference_is_removed_from_the_session(cluster, session):
    probe = session.import_name(cluster.deploy_component("test_probe"))
    item = probe.call("create_item", serial=7)
    assert item.call("get_serial") == 7
    session.release_references(item)
    with pytest.raises(errors.InvalidRequestError):
        item.call("get_serial")
    assert probe.call("create_item", serial=8).call("get_serial") == 8


def test_threads_share_a_session(cluster, session):
    counter = session.import_name(cluster.deploy_component("counter_v1"))
    with ThreadPoolExecutor(8) as executor:
        totals = executor.map(lambda _: counter.call("increment", amount=1), range(200))
    assert sorted(totals) == list(range(1, 201))


def test_call_continues_after_a_timeout_and_a_cancelled_await(cluster, session):
    probe = session.import_name(cluster.deploy_component("test_probe"))
    pending = probe.call("run", actions=[{"CreatePromise": 1}]).watch()
    with pytest.raises(errors.ResultTimeoutError) as timeout:
        pending.wait_for_result(0.05)

    async def await_result():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(pending, 0.05)
        await probe.start_call("run", actions=[{"Resolve": [1, "done"]}])
        return await timeout.value.pending

    assert asyncio.run(await_result()) == "done"


def test_close_saves_submitted_calls_first(cluster, client):
    name = cluster.deploy_component("counter_v1")
    with client.open_session(shard=client.find_shard(name)) as session:
        counter = session.import_name(name)
        calls = [counter.start_call("increment", amount=1) for _ in range(1000)]
    for call in calls:
        call.wait_for_ack(0)
    with pytest.raises(errors.UnknownSessionError):
        counter.call("get")


def test_idle_session_is_kept_alive(cluster, client):
    name = cluster.deploy_component("counter_v1")
    counter = client.open_session(idle_timeout_s=5).import_name(name)
    time.sleep(6)
    assert counter.call("get") == 0


def test_idempotency_key_outlives_the_client(cluster):
    name = cluster.deploy_component("counter_v1")
    for _ in range(2):
        with Client(cluster.config_path) as client:
            counter = client.open_session(key=name).import_name(name)
            assert counter.call_with_key("payment-1", "increment", amount=5) == 5
            with pytest.raises(errors.ConflictError):
                counter.call_with_key("payment-1", "increment", amount=6)
            assert counter.call("get") == 5
    with pytest.raises(errors.ClientClosedError):
        counter.call("get")


def test_keyed_call_ignores_the_order_of_maps_and_sets(cluster, session):
    catalog = session.import_name(cluster.deploy_component("test_catalog"))
    # 0 and 8 collide in a small set, so each of these sets keeps its insertion order.
    first = {"tags": set(range(0, 9, 8)), "owner": catalog}
    second = {"owner": catalog, "tags": set(range(8, -1, -8))}
    for value in (first, second, OrderedDict(second), defaultdict(int, second)):
        result = catalog.call_with_key("order", "echo_value", value=value)
        assert result == {"owner": catalog, "tags": [0, 8]}
    with pytest.raises(errors.ConflictError):
        catalog.call_with_key("order", "echo_value", value={"owner": catalog, "tags": {0}})


def test_keyed_call_ignores_the_order_of_nested_sets(cluster, session):
    catalog = session.import_name(cluster.deploy_component("test_catalog"))
    for elements in ([0, 8], [8, 0]):
        value = {frozenset(elements), frozenset([4])}
        assert catalog.call_with_key("nested", "echo_value", value=value) == [[0, 8], [4]]
