"""A local cluster whose node processes are children of the harness."""

import asyncio
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

CLIENT_PORT, PEER_PORT, PROXIED_PEER_PORT = 21400, 21401, 21402
RECOVERY_PREVIEW_COUNT = 10
MAX_NODE_COUNT = 24
# For a scenario that needs the control group on the nodes of shard 1, or away from those of another shard.
SMALL_CONTROL_GROUP = ("--extra-control-voters", "false")


@dataclass
class CommandResult:
    exit_code: int
    stdout: str
    stderr: str

    def parse_json(self) -> Any:
        if self.exit_code != 0:
            raise RuntimeError(f"command failed with exit_code={self.exit_code}: {self.stderr}")
        return json.loads(self.stdout)


def reserve_subnet() -> tuple[str, socket.socket]:
    """Returns a /24 prefix in 127.0.0.0/8, and the listener that excludes other audit clusters."""
    generator = random.SystemRandom()
    while True:
        subnet = f"127.{generator.randrange(100, 250)}.{generator.randrange(256)}"
        try:
            return subnet, socket.create_server((f"{subnet}.254", CLIENT_PORT))
        except OSError:
            continue


class Cluster:
    def __init__(self, binary: Path, directory: Path, node_flags: Sequence[str] = ()) -> None:
        self.binary, self.directory, self.node_flags = binary, directory, list(node_flags)
        self.subnet, self._reservation = reserve_subnet()
        self.processes: dict[int, subprocess.Popen] = {}
        self.paused_nodes: set[int] = set()
        self.isolated_nodes: set[int] = set()
        self.nodes: list[int] = []
        self.highest_node = 0
        self.proxy: subprocess.Popen | None = None
        self.config_path = directory / "client.toml"
        self.token = ""
        self._deployed_components: dict[str, str] = {}

    async def create(
        self,
        node_count: int,
        *,
        shard_count: int | None = None,
        replica_count: int = 3,
        domain_count: int | None = None,
        has_proxy: bool = False,
    ) -> None:
        self.nodes, self.highest_node = list(range(1, node_count + 1)), node_count
        hosts = [self.get_host(node) for node in self.nodes]
        if domain_count:
            hosts = [f"{host}@rack-{index % domain_count}" for index, host in enumerate(hosts)]
        shard_flags = ["--shards", shard_count] if shard_count else []
        await self._run_init("--replicas", replica_count, *shard_flags, *hosts)
        self.token = tomllib.loads(self.config_path.read_text())["token"]
        if has_proxy:
            arguments = map(str, (self.subnet, MAX_NODE_COUNT, PEER_PORT, PROXIED_PEER_PORT))
            self.proxy = subprocess.Popen(
                [sys.executable, "-m", "audit.proxy", *arguments],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            if not self.proxy.stdout or self.proxy.stdout.readline() != "ready\n":
                raise RuntimeError("the partition proxy did not start")
        for node in self.nodes:
            self._save_original(node)
            self.start_node(node)
        if not await self.wait_until_healthy(60):
            raise RuntimeError("the cluster did not form within 60 s")

    async def _run_init(self, *arguments: object) -> None:
        ports = ["--client-port", CLIENT_PORT, "--peer-port", PEER_PORT]
        output = ["--output-dir", self.directory, "--json"]
        (await self.run_command("cluster", "init", *output, *ports, *arguments)).parse_json()

    def _save_original(self, node: int) -> None:
        shutil.copytree(self.get_node_directory(node), self.directory / f"original-{node}")

    async def add_node(self) -> int:
        status = await self.get_status()
        has_one_node = status is not None and len(status["nodes"]) == 1
        node = self.highest_node = self.highest_node + 1
        await self._run_init("--add", self.get_host(node))
        self._save_original(node)
        self.nodes.append(node)
        self.start_node(node)
        # `cluster init --add` leaves the founders as the only endpoints of client.toml.
        endpoint = f'"{self.get_host(node)}:{CLIENT_PORT}", '
        self.config_path.write_text(self.config_path.read_text().replace("endpoints = [", f"endpoints = [{endpoint}"))
        if has_one_node:
            await self.query_json("cluster", "grow")
            self.token = tomllib.loads(self.config_path.read_text())["token"]
        return node

    def get_host(self, node: int) -> str:
        return f"{self.subnet}.{node}"

    def get_node_directory(self, node: int) -> Path:
        return self.directory / f"node-{node}"

    def get_log_path(self, node: int) -> Path:
        return self.directory / f"node-{node}.log"

    def is_running(self, node: int) -> bool:
        return node in self.processes and self.processes[node].poll() is None

    def list_reachable_nodes(self) -> list[int]:
        """Returns the nodes that an ideal load balancer would use."""
        excluded = self.paused_nodes | self.isolated_nodes
        return [node for node in self.nodes if self.is_running(node) and node not in excluded]

    def start_node(self, node: int) -> None:
        command: list[str | Path] = [
            self.binary,
            "node",
            "run",
            "--config",
            self.get_node_directory(node) / "node.toml",
        ]
        if "--core-count" not in self.node_flags:
            command += ["--core-count", "2"]
        if self.proxy:
            command += ["--peer-listen-address", f"{self.get_host(node)}:{PROXIED_PEER_PORT}"]
        with self.get_log_path(node).open("ab") as log:
            self.processes[node] = subprocess.Popen(
                [*command, *self.node_flags], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    async def stop_node(self, node: int, stop_signal: int = signal.SIGKILL) -> None:
        if process := self.processes.pop(node, None):
            process.send_signal(stop_signal)
            self.paused_nodes.discard(node)
            await asyncio.to_thread(process.wait)

    def pause_node(self, node: int) -> None:
        self.processes[node].send_signal(signal.SIGSTOP)
        self.paused_nodes.add(node)

    def resume_node(self, node: int) -> None:
        if node in self.processes:
            self.processes[node].send_signal(signal.SIGCONT)
        self.paused_nodes.discard(node)

    def wipe_node(self, node: int) -> None:
        self.restore_disk(node, self.directory / f"original-{node}")

    def restore_disk(self, node: int, copy: Path) -> None:
        shutil.rmtree(self.get_node_directory(node))
        shutil.copytree(copy, self.get_node_directory(node))

    def block_directions(self, directions: Iterable[tuple[int, int]]) -> None:
        """Replaces the set of blocked `(sender, receiver)` directions."""
        assert self.proxy and self.proxy.stdin, "the cluster needs has_proxy=True"
        self.proxy.stdin.write(json.dumps(list(directions)) + "\n")
        self.proxy.stdin.flush()

    def set_link_delay(self, delay_s: float) -> None:
        """Delays each direction between all nodes."""
        assert self.proxy and self.proxy.stdin, "the cluster needs has_proxy=True"
        self.proxy.stdin.write(f"{delay_s}\n")
        self.proxy.stdin.flush()

    async def run_command(self, *arguments: object) -> CommandResult:
        process = await asyncio.create_subprocess_exec(
            self.binary,
            *map(str, arguments),
            env={**os.environ, "VATWORK_CONFIG": str(self.config_path), "TMPDIR": str(self.directory.parent)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        try:
            stdout, stderr = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
        return CommandResult(await process.wait(), stdout.decode(), stderr.decode().strip())

    async def query_json(self, *arguments: object) -> Any:
        return (await self.run_command(*arguments, "--json")).parse_json()

    async def deploy_name(self, name: str, module: Path, *arguments: object) -> Any:
        """Returns the command's report. Replaces the component that this method last gave the name."""
        flags = ["--replaces", self._deployed_components[name]] if name in self._deployed_components else []
        report = await self.query_json("deploy", name, module, *arguments, *flags)
        self._deployed_components[name] = report["component"]
        return report

    async def recover_cluster(self, lost_nodes: Iterable[int] = ()) -> Any:
        """Runs `cluster recover` once the remaining nodes answer, and adopts the token that it may have written."""
        flags = [f"--lost-nodes={node}" for node in lost_nodes]
        for _ in range(RECOVERY_PREVIEW_COUNT):
            if (await self.run_command("cluster", "recover", *flags)).exit_code == 0:
                break
        report = await self.query_json("cluster", "recover", *flags, "--accept-data-loss")
        self.token = tomllib.loads(self.config_path.read_text())["token"]
        return report

    async def get_status(self) -> dict | None:
        result = await self.run_command("cluster", "status", "--json", "--timeout", 5)
        return json.loads(result.stdout) if result.stdout else None

    async def list_shards(self) -> list[dict]:
        """Returns the status of each group. The control group is first."""
        if not (status := await self.get_status()):
            raise RuntimeError("no node reported the cluster's status")
        return status["shards"]

    async def get_shard_status(self, shard: int) -> dict:
        """Waits for up to 20 attempts until `shard` has a leader."""
        for _ in range(20):
            for entry in (await self.get_status() or {"shards": []})["shards"]:
                if entry["shard"] == shard and entry["leader"]:
                    return entry
            await asyncio.sleep(0.5)
        raise RuntimeError(f"shard={shard} has no leader")

    async def wait_until_healthy(self, timeout_s: float) -> bool:
        """Waits until every shard is healthy and every running node is ready."""
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            status = await self.get_status()
            if status and all(shard["health"] == "healthy" for shard in status["shards"]):
                ready = {n["node"] for n in status["nodes"] if n["status"] and n["status"]["is_ready"]}
                if ready >= set(self.list_reachable_nodes()):
                    return True
            await asyncio.sleep(0.3)
        return False

    def measure_rss_mib(self) -> int:
        """Returns the largest resident set of a running node."""
        page_counts = [
            int(Path(f"/proc/{self.processes[node].pid}/statm").read_text().split()[1])
            for node in self.nodes
            if self.is_running(node)
        ]
        return max(page_counts, default=0) * os.sysconf("SC_PAGESIZE") >> 20

    def measure_cpu_s(self) -> float:
        """Returns the total CPU time of the running nodes."""
        tick_count = 0
        for node in filter(self.is_running, self.nodes):
            stat = Path(f"/proc/{self.processes[node].pid}/stat").read_text()
            tick_count += sum(map(int, stat.rpartition(")")[2].split()[11:13]))
        return tick_count / os.sysconf("SC_CLK_TCK")

    def measure_disk_mib(self) -> int:
        """Returns the size of the largest data directory."""
        directories = [self.get_node_directory(node) for node in self.nodes]
        output = subprocess.run(["du", "-sm", *directories], capture_output=True, text=True).stdout
        return max((int(line.split()[0]) for line in output.splitlines()), default=0)

    def destroy(self) -> None:
        """Stops every process and deletes the data. The nodes' logs remain."""
        for process in [*self.processes.values(), *filter(None, [self.proxy])]:
            process.kill()
            process.wait()
        self.processes.clear()
        self._reservation.close()
        for path in self.directory.glob("*"):
            if path.is_dir():
                shutil.rmtree(path)


ClusterType = TypeVar("ClusterType", bound=Cluster)


@contextlib.contextmanager
def open_temporary_cluster(
    cluster_type: type[ClusterType], binary: Path, node_flags: Sequence[str] = (), log_directory: Path | None = None
) -> Iterator[ClusterType]:
    """Yields a cluster without nodes. At the end, copies its logs to `log_directory` or NODE_LOG_DIRECTORY, if set."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        cluster = cluster_type(binary, Path(directory) / "cluster", node_flags)
        try:
            yield cluster
        finally:
            cluster.destroy()
            if destination := log_directory or os.environ.get("NODE_LOG_DIRECTORY"):
                Path(destination).mkdir(parents=True, exist_ok=True)
                for path in cluster.directory.glob("*.log"):
                    shutil.copy(path, destination)
