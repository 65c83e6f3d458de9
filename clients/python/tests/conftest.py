"""A cluster of real node processes, shared by all tests."""

import json
import os
import subprocess
import uuid
from pathlib import Path

import pytest

from vatwork import Client

REPOSITORY = Path(__file__).parents[3]
TARGET_DIRECTORY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "client.toml"

    def run_command(self, *arguments):
        """Runs vatwork in the directory of the built modules, and returns its JSON report."""
        output = subprocess.check_output(
            [TARGET_DIRECTORY / "debug/vatwork", *arguments, "--json"],
            cwd=TARGET_DIRECTORY / "components",
            env={**os.environ, "VATWORK_CONFIG": self.config_path},
        )
        return json.loads(output)

    def start_nodes(self, node_count=3):
        self.run_command("cluster", "up", f"--nodes={node_count}", "--data-dir", self.directory)

    def deploy_component(self, module, **arguments):
        """Returns the name of a new component in shard 1."""
        name = uuid.uuid4().hex
        self.run_command("deploy", name, f"{module}.wasm", json.dumps(arguments), "--shard=1")
        return name

    def signal_node(self, node, signal_number):
        os.kill(int((self.directory / f"node-{node}/pid").read_text()), signal_number)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    yield from run_cluster(tmp_path_factory.mktemp("cluster"), node_count=3)


@pytest.fixture
def two_node_cluster(tmp_path):
    yield from run_cluster(tmp_path / "cluster", node_count=2)


def run_cluster(directory, node_count):
    cluster = Cluster(directory)
    try:
        cluster.start_nodes(node_count)
        yield cluster
    finally:
        cluster.run_command("cluster", "down", "--data-dir", cluster.directory)


@pytest.fixture
def client(cluster):
    with Client(cluster.config_path, timeout_s=120) as client:
        yield client


@pytest.fixture
def session(client):
    with client.open_session() as session:
        yield session
