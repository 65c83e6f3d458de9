"""The choice of addresses, on a simulated clock."""

import pytest

from vatwork import ClientConfig, errors
from vatwork._connections import ATTEMPT_DELAY_S, Connections
from vatwork.v1.gateway_pb2 import Topology

ENDPOINT = "endpoint:1"


class FakeStream:
    def __init__(self, _config, address, _deliver_event):
        self.address = address
        self.is_closed = False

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
    connections.poll(0, is_stalled=False)
    topology = Topology(version=1, nodes={node: f"node:{node}" for node in range(80)})
    connections.handle_topology(connections._attempts[ENDPOINT], topology, 0)
    return connections


def test_endpoint_is_tried_second_however_many_learned_addresses_are_silent(connections):
    connections.handle_failure(connections.active, errors.UnreachableError(), 10)
    assert connections.poll(10, is_stalled=False) == 10 + ATTEMPT_DELAY_S
    connections.poll(10 + ATTEMPT_DELAY_S, is_stalled=False)
    silent_attempt, attempt = connections._attempts.values()
    connections.handle_topology(attempt, connections.topology, 11)
    assert (connections.active.address, silent_attempt.is_closed) == (ENDPOINT, True)


def test_stalled_stream_serves_until_another_node_answers(connections):
    stalled = connections.active
    connections.poll(10, is_stalled=True)
    [attempt] = connections._attempts.values()
    assert (connections.active, attempt.address == ENDPOINT) == (stalled, False)
    connections.handle_topology(attempt, connections.topology, 10)
    assert (connections.active, stalled.is_closed) == (attempt, True)


def test_newer_topology_replaces_the_learned_addresses(connections):
    connections.handle_topology(connections.active, Topology(version=2, nodes={80: "new:1"}), 1)
    connections.handle_topology(connections.active, Topology(version=1, nodes={1: "old:1"}), 1)
    connections.handle_failure(connections.active, errors.UnreachableError(), 10)
    for now in range(10, 20):
        connections.poll(now, is_stalled=False)
    assert list(connections._attempts) == ["new:1", ENDPOINT]
