"""A local cluster of node processes, a module builder and the verdict convention of these reproductions."""

import http.client
import json
import os
import queue
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path

import grpc
from vatwork.v1 import gateway_pb2

from audit.builds import compile_module
from audit.cluster import CLIENT_PORT, PEER_PORT, reserve_subnet
from audit.verdict import exit_with_verdict  # noqa: F401

BINARY = os.environ["VATWORK_BINARY"]
COMPONENTS = Path(os.environ["VATWORK_COMPONENTS"])
IS_CONTROL = "--control" in sys.argv
MAX_RSS_MIB = 6000
MAX_TOTAL_RSS_MIB = 9000


def build_module(source_name, feature=None):
    source_path = Path(__file__).parent / source_name
    return compile_module(BINARY, source_path, feature or "", package=source_path.stem)


class Cluster:
    """Nodes in a loopback subnet of their own. A watchdog kills them above MAX_RSS_MIB."""

    def __init__(self, node_count=3, shard_count=2, node_flags=()):
        self.nodes, self.shard_count, self.node_flags = range(1, node_count + 1), shard_count, list(node_flags)
        self.directory = Path(tempfile.mkdtemp(prefix="vatwork-stress-"))
        self.config_path = self.directory / "client.toml"
        self.processes, self.peak_rss_mib, self.is_closed, self.is_memory_exceeded = {}, 0, False, False
        self.subnet, self.reservation = reserve_subnet()

    def __enter__(self):
        try:
            self.run_json(
                "cluster",
                "init",
                "--output-dir",
                self.directory,
                "--client-port",
                CLIENT_PORT,
                "--peer-port",
                PEER_PORT,
                "--replicas",
                min(3, len(self.nodes)),
                "--shards",
                self.shard_count,
                *[f"{self.subnet}.{node}" for node in self.nodes],
            )
            self.token = tomllib.loads(self.config_path.read_text())["token"]
            for node in self.nodes:
                self.start_node(node)
            threading.Thread(target=self._watch_memory, daemon=True).start()
            if not self.wait_until_healthy(60):
                raise RuntimeError("the cluster did not form within 60 s")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.is_closed = True
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.reservation.close()
        shutil.rmtree(self.directory, ignore_errors=True)

    def _watch_memory(self):
        while not self.is_closed:
            sizes = self.measure_rss_mib()
            self.peak_rss_mib = max([self.peak_rss_mib, *sizes])
            if max(sizes, default=0) > MAX_RSS_MIB or sum(sizes) > MAX_TOTAL_RSS_MIB:
                self.is_memory_exceeded = True
                for process in list(self.processes.values()):
                    process.kill()
            time.sleep(0.05)

    def measure_rss_mib(self):
        sizes = []
        for process in list(self.processes.values()):
            try:
                if process.returncode is None:
                    sizes.append(int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * 4096 >> 20)
            except OSError:
                pass
        return sizes

    def start_node(self, node):
        command = [BINARY, "node", "run", "--config", self.directory / f"node-{node}/node.toml", "--core-count", "2"]
        with (self.directory / f"node-{node}.log").open("ab") as log:
            self.processes[node] = subprocess.Popen(
                command + self.node_flags, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def kill_node(self, node):
        self.processes[node].kill()
        self.processes[node].wait()

    def list_exited_nodes(self):
        return [node for node, process in self.processes.items() if process.poll() is not None]

    def read_logs(self):
        return "".join((self.directory / f"node-{node}.log").read_text(errors="replace") for node in self.nodes)

    def list_panics(self):
        return [
            " ".join(text.split())
            for text in re.findall(r"(?:panicked at|overflowed its stack).*\n?.*", self.read_logs())
        ]

    def run_command(self, *arguments, config_path=None):
        environment = {**os.environ, "VATWORK_CONFIG": str(config_path or self.config_path)}
        return subprocess.run(
            [BINARY, *map(str, arguments)],
            env=environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=180,
        )

    def run_json(self, *arguments):
        result = self.run_command(*arguments, "--json")
        if result.returncode != 0:
            raise RuntimeError(f"command={arguments[:3]} failed: {result.stderr[-500:]}")
        return json.loads(result.stdout)

    def wait_until_healthy(self, timeout_s):
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            output = self.run_command("cluster", "status", "--json", "--timeout", 3).stdout
            status = json.loads(output) if output else None
            if status and all(shard["health"] == "healthy" for shard in status["shards"]):
                if all(node["status"] and node["status"]["is_ready"] for node in status["nodes"]):
                    return True
            time.sleep(0.3)
        return False

    def send_http(self, method, path, body=None, token=None, headers=(), node=1, timeout_s=10):
        """Returns `(status, text)`. Status 0 is a transport error or a timeout."""
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        connection = http.client.HTTPSConnection(
            f"{self.subnet}.{node}", CLIENT_PORT, context=context, timeout=timeout_s
        )
        body = body if body is None or isinstance(body, bytes) else json.dumps(body)
        authorization = {} if token == "" else {"Authorization": f"Bearer {token or self.token}"}
        try:
            connection.request(method, path, body, {**authorization, **dict(headers)})
            response = connection.getresponse()
            return response.status, response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()


class Stream:
    """One gRPC `Exchange` stream, without resending."""

    def __init__(self, cluster, token=None, node=1):
        credentials = grpc.ssl_channel_credentials((cluster.directory / "ca.pem").read_bytes())
        options = [
            ("grpc.ssl_target_name_override", "vatwork"),
            ("grpc.max_receive_message_length", -1),
            ("grpc.enable_http_proxy", 0),
            ("grpc.use_local_subchannel_pool", 1),
        ]
        self.channel = grpc.secure_channel(f"{cluster.subnet}.{node}:{CLIENT_PORT}", credentials, options)
        exchange = self.channel.stream_stream(
            "/vatwork.v1.Gateway/Exchange",
            gateway_pb2.ClientFrame.SerializeToString,
            gateway_pb2.ServerFrame.FromString,
        )
        self.frames, self.responses, self.last_request_id, self.error = queue.Queue(), queue.Queue(), 0, None
        self.call = exchange(
            iter(self.frames.get, None), metadata=[("authorization", f"Bearer {token or cluster.token}")]
        )
        threading.Thread(target=self._receive_frames, daemon=True).start()

    def _receive_frames(self):
        try:
            for frame in self.call:
                for response in frame.responses:
                    self.responses.put(response)
            self.error = "the stream ended"
        except grpc.RpcError as error:
            self.error = f"{error.code()}: {error.details()}"

    def send_requests(self, requests):
        """Sends one frame, and returns the ID of its last request."""
        for request in requests:
            request.request_id = self.last_request_id = self.last_request_id + 1
        self.frames.put(gateway_pb2.ClientFrame(requests=requests))
        return self.last_request_id

    def exchange_request(self, timeout_s=10, stops_at_acceptance=False, **fields):
        """Returns the request's last response, or `None` after a timeout or the end of the stream."""
        request_id, deadline = self.send_requests([gateway_pb2.Request(**fields)]), time.monotonic() + timeout_s
        while time.monotonic() < deadline and not (self.error and self.responses.empty()):
            try:
                response = self.responses.get(timeout=0.05)
            except queue.Empty:
                continue
            if response.request_id == request_id and (stops_at_acceptance or not response.HasField("accepted")):
                return response
        return None

    def close(self):
        self.frames.put(None)
        self.channel.close()
