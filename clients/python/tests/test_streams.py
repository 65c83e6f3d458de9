"""Reading a stream."""

import asyncio
import signal
import threading

import pytest

from vatwork import Client, ClientConfig, Operator, errors


def append_events(cluster, name, count):
    cluster.run_command("call", name, "append_events", f'{{"count": {count}, "text": "é"}}')


def read_numbers(client, cursor, count):
    numbers = []
    while len(numbers) < count:
        page = client.read_stream("numbers", cursor, wait_s=60, limit=3)
        numbers += [event.body["number"] for event in page.events]
        cursor = page.cursor
    return numbers, cursor


def test_event_has_its_origin_and_a_stable_id(cluster, client):
    name = cluster.deploy_component("event_source")
    cursor = client.read_stream("numbers", start="end").cursor
    append_events(cluster, name, 2)
    page = client.read_stream("numbers", f"\ufeff{cursor}\r\n")
    assert [event.body for event in page.events] == [{"number": n, "text": "é"} for n in (0, 1)]
    assert {event.component for event in page.events} == {client.resolve_name(name)}
    expected = cluster.run_command("stream", "read", "numbers", "--cursor", cursor)["events"][1]
    assert {key: getattr(page.events[1], key) for key in expected} == expected
    assert client.read_stream("numbers", page.cursor).events == []
    counts = [len(client.read_stream("numbers", cursor, member=(i, 2)).events) for i in (0, 1)]
    assert counts == [0, 2]


def test_page_has_the_time_of_the_oldest_withheld_event(cluster, client):
    name = cluster.deploy_component("event_source")
    cursor = client.read_stream("numbers", start="end").cursor
    assert client.read_stream("numbers", cursor, only_backed_up=True).withheld_unix_time_us is None
    append_events(cluster, name, 1)
    (event,) = client.read_stream("numbers", cursor).events
    page = client.read_stream("numbers", cursor, only_backed_up=True)
    assert (page.events, page.withheld_unix_time_us) == ([], event.unix_time_us)


def test_cancelled_asynchronous_read_loses_no_event(cluster, client):
    name = cluster.deploy_component("event_source")

    async def read_events():
        cursor = (await client.read_stream_async("numbers", start="end")).cursor
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(client.read_stream_async("numbers", cursor, wait_s=60), 0.2)
        read = asyncio.create_task(client.read_stream_async("numbers", cursor, wait_s=60))
        await asyncio.to_thread(append_events, cluster, name, 1)
        return (await read).events

    assert [event.body["number"] for event in asyncio.run(read_events())] == [0]


def test_consumer_continues_while_any_node_is_silent(cluster, client):
    name = cluster.deploy_component("event_source")
    cursor = client.read_stream("numbers", start="end").cursor
    for index, node in enumerate((1, 2, 3)):
        cluster.signal_node(node, signal.SIGSTOP)
        try:
            append_events(cluster, name, 5)
            numbers, cursor = read_numbers(client, cursor, 5)
        finally:
            cluster.signal_node(node, signal.SIGCONT)
        assert numbers == list(range(5 * index, 5 * index + 5))


def test_closing_the_client_ends_a_waiting_read(cluster):
    client = Client(cluster.config_path)
    threading.Timer(0.2, client.close).start()
    with pytest.raises(errors.ClientClosedError):
        client.read_stream("quiet", wait_s=60)


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ({"cursor": ""}, errors.InvalidCursorError),
        ({"cursor": "vc1_AAAA"}, errors.InvalidCursorError),
        ({"cursor": 5}, errors.EncodeError),
        ({"start": "newest"}, errors.EncodeError),
        ({"wait_s": float("nan")}, errors.EncodeError),
        ({"limit": 0}, errors.InvalidRequestError),
        ({"member": (2, 2)}, errors.InvalidRequestError),
        ({"member": (-1, 2)}, errors.EncodeError),
    ],
)
def test_invalid_read_is_refused(client, arguments, expected):
    with pytest.raises(expected):
        client.read_stream("numbers", **arguments)


def test_token_reads_only_its_streams_until_it_is_revoked(cluster):
    operator, config = Operator(cluster.config_path), ClientConfig.from_file(cluster.config_path)
    token = operator.create_token("consumer", {"consumer": {"streams": ["quiet"]}})
    with Client(
        ClientConfig(config.endpoints[:1], token["token"], config.ca_certificate)
    ) as client:
        with pytest.raises(errors.PermissionDeniedError):
            client.read_stream("numbers")
        cursor = client.read_stream("quiet").cursor
        threading.Timer(0.2, operator.revoke_token, [token["id"]]).start()
        with pytest.raises(errors.UnauthenticatedError):
            client.read_stream("quiet", cursor, wait_s=60)
