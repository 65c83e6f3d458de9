"""The choice of addresses and streams, on a simulated clock."""

import pytest

from vatwork import ClientConfig, errors
from vatwork._connections import ATTEMPT_DELAY_S, Connections
from vatwork.v1.gateway_pb2 import Topology

ENDPOINT = "endpoint:1"


class FakeStream:
    def __init__(self, _config, address, _deliver_event):
        self.address = self.node = address
        self.is_closed = False
        self.ping_count = 0

    def send_ping(self):
        self.ping_count += 1

    def start_exchange(self):
        pass

    def refresh_topology(self, now):
        pass

    def close(self):
        self.is_closed = True


@pytest.fixture
def connections(monkeypatch):
    """Connected at time 0 through `ENDPOINT` to a cluster of 80 nodes."""
    monkeypatch.setattr("vatwork._connections.Stream", FakeStream)
    connections = Connections(ClientConfig([ENDPOINT], "token", ""), lambda _: None)
    connections.poll(0, is_stalled=False, is_waiting=False)
    topology = Topology(version=1, nodes={node: f"node:{node}" for node in range(80)})
    connections.handle_topology(connections._attempts[ENDPOINT], topology, 0)
    return connections


def test_endpoint_is_tried_second_however_many_learned_addresses_are_silent(connections):
    connections.handle_failure(connections.active, errors.UnreachableError(), 10)
    assert connections.poll(10, is_stalled=False, is_waiting=False) == 10 + ATTEMPT_DELAY_S
    connections.poll(10 + ATTEMPT_DELAY_S, is_stalled=False, is_waiting=False)
    silent_attempt, attempt = connections._attempts.values()
    connections.handle_topology(attempt, connections.topology, 11)
    assert (connections.active.address, silent_attempt.is_closed) == (ENDPOINT, True)


def test_stalled_stream_serves_until_another_node_answers(connections):
    stalled = connections.active
    connections.poll(10, is_stalled=True, is_waiting=False)
    [attempt] = connections._attempts.values()
    assert (connections.active, attempt.address == ENDPOINT) == (stalled, False)
    connections.handle_topology(attempt, connections.topology, 10)
    assert (connections.active, stalled.is_closed) == (attempt, True)


def test_newer_topology_replaces_the_learned_addresses(connections):
    connections.handle_topology(connections.active, Topology(version=2, nodes={80: "new:1"}), 1)
    connections.handle_topology(connections.active, Topology(version=1, nodes={1: "old:1"}), 1)
    connections.handle_failure(connections.active, errors.UnreachableError(), 10)
    for now in range(10, 20):
        connections.poll(now, is_stalled=False, is_waiting=False)
    assert list(connections._attempts) == ["new:1", ENDPOINT]


def open_standby(connections):
    connections.poll(10, is_stalled=False, is_waiting=False)
    [standby] = connections._attempts.values()
    connections.handle_topology(standby, connections.topology, 10)
    return connections.active, standby


def run_until_switch(connections, start_time, answering_streams):
    """Returns the milliseconds until a waiting client switches, or None after 10 s."""
    active = connections.active
    connections.liveness.record_requests(start_time, 100)
    for time_ms in range(10_000):
        ping_counts = [stream.ping_count for stream in answering_streams]
        connections.poll(start_time + time_ms / 1000, is_stalled=False, is_waiting=True)
        if connections.active is not active:
            return time_ms
        for stream, ping_count in zip(answering_streams, ping_counts, strict=True):
            if stream.ping_count > ping_count:
                connections.handle_frame(stream)
    return None


def test_silent_node_is_left_before_an_election_can_end_and_a_repetition_takes_longer(connections):
    first, second = open_standby(connections)
    assert 80 <= run_until_switch(connections, 20, [second]) < 90
    connections.handle_frame(first)
    connections.handle_frame(second)
    assert 120 <= run_until_switch(connections, 21, [first]) < 130
    connections.handle_frame(first)
    connections.handle_frame(second)
    assert 80 <= run_until_switch(connections, 60, [second]) < 90
    connections.poll(70, is_stalled=False, is_waiting=False)
    assert (connections.active, first.is_closed) == (second, True)


def test_slow_call_causes_few_pings_and_a_silent_network_no_switch(connections):
    active, standby = open_standby(connections)
    connections.poll(15, is_stalled=False, is_waiting=False)
    assert active.ping_count == 0
    assert run_until_switch(connections, 20, [active, standby]) is None
    assert (active.ping_count < 75, standby.ping_count) == (True, 0)
    assert run_until_switch(connections, 40, []) is None


def test_standby_on_the_active_node_is_not_kept(connections):
    connections.poll(10, is_stalled=False, is_waiting=False)
    [attempt] = connections._attempts.values()
    attempt.node = connections.active.node
    connections.handle_topology(attempt, connections.topology, 10)
    assert attempt.is_closed
