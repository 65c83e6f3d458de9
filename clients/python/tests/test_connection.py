"""Configuration, tokens and node failures."""

import dataclasses
import signal
import socket
import time

import pytest

from vatwork import Client, ClientConfig, errors

CALLS_PER_FAULT = 2000


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_calls_arrive_once_and_in_order_while_each_node_fails(cluster, client, fault):
    """Every node fails in turn, so both the leader and the client's own node do."""
    name = cluster.deploy_component("delivery_recorder")
    recorder = client.open_session(shard=client.find_shard(name)).import_name(name)
    calls = []

    def submit_calls():
        for _ in range(CALLS_PER_FAULT // 2):
            calls.append(recorder.start_call("record_message", message=str(len(calls))))

    for node in (1, 2, 3):
        submit_calls()
        calls[-CALLS_PER_FAULT // 2].wait_for_ack()
        cluster.signal_node(node, fault)
        try:
            submit_calls()
            calls[-1].wait_for_result()
        finally:
            if fault == signal.SIGSTOP:
                cluster.signal_node(node, signal.SIGCONT)
            cluster.start_nodes()

    indexes = range(len(calls))
    assert [call.wait_for_result() for call in calls] == [[index, 1] for index in indexes]
    deliveries = recorder.call("list_deliveries", start=len(calls) - 1, end=2 * len(calls))
    assert deliveries == [[1, str(indexes[-1])]]


def test_idle_client_learns_of_added_nodes(two_node_cluster):
    with Client(two_node_cluster.config_path) as client:
        two_node_cluster.start_nodes(3)
        deadline = time.monotonic() + 60
        while len(client._driver.get_topology().nodes) < 3:
            assert time.monotonic() < deadline
            time.sleep(0.1)


def test_token_grants_only_its_roots_until_it_is_revoked(cluster):
    name = cluster.deploy_component("counter_v1")
    token = cluster.run_command("token", "create", "application", "--root", name)
    config = dataclasses.replace(ClientConfig.from_file(cluster.config_path), token=token["token"])
    with Client(config) as client, client.open_session() as session:
        termination = session.import_name(name).monitor()
        termination.wait_for_ack()
        with pytest.raises(errors.PermissionDeniedError):
            session.import_name(cluster.deploy_component("counter_v1"))
        cluster.run_command("token", "revoke", str(token["id"]))
        # The shard's leader can learn of the revocation before the client's own node does.
        with pytest.raises((errors.UnauthenticatedError, errors.PermissionDeniedError)):
            termination.wait_for_result()
    with pytest.raises(errors.UnauthenticatedError):
        Client(config)


def test_unreachable_endpoint_is_named(cluster):
    config = ClientConfig.from_file(cluster.config_path)
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        endpoint = f"127.0.0.1:{unused_socket.getsockname()[1]}"
        with pytest.raises(errors.UnreachableError, match=endpoint):
            Client(dataclasses.replace(config, endpoints=[endpoint]))


@pytest.mark.parametrize(
    ("line", "expected_cause"),
    [
        ("", "endpoints"),
        ("endpoints = []", r"endpoints=\[\]"),
        ("endpoints = 7400", "endpoints=7400"),
        ("endpoint = []", "'endpoint'"),
        ("endpoints []", "line 3"),
    ],
)
def test_invalid_configuration_names_the_file_and_cause(tmp_path, line, expected_cause):
    path = tmp_path / "client.toml"
    path.write_text(f'token = "secret"\nca_certificate = ""\n{line}\n')
    with pytest.raises(errors.ConfigError, match=rf"client\.toml.*{expected_cause}") as failure:
        Client(path)
    assert "secret" not in str(failure.value)
