"""Shared by the reproductions: a blocking wrapper of the audit's cluster, module builds and the verdict."""

import asyncio
import contextlib
import fcntl
import hashlib
import http.client
import json
import os
import queue
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import grpc
from vatwork import Client
from vatwork.v1 import gateway_pb2

from audit import cluster as audit_cluster

BINARY = Path(os.environ["VATWORK_BINARY"])
COUNTER_V1 = Path(os.environ["VATWORK_COMPONENTS"]) / "counter_v1.wasm"
COUNTER_V2 = COUNTER_V1.with_name("counter_v2.wasm")
IS_CONTROL = "--control" in sys.argv
cleanups = contextlib.ExitStack()


def run_reproduction(reproduce):
    """Runs `reproduce`, which returns `(has_bug, description)`, and exits with the verdict's status."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with cleanups:
            has_bug, description = reproduce()
        exit_code = int(bool(has_bug))
    except BaseException as error:
        traceback.print_exc()
        exit_code, description = 2, repr(error)
    print(f"{('HELD', 'BUG', 'NOT JUDGED')[exit_code]}: {' '.join(description.split())}", flush=True)
    os._exit(exit_code)


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Returns the first true result of `predicate`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def build_module(source_name, features="", *, uses_previous_sdk=False, uses_plain_cargo=False):
    """Returns the cached module of `components/SOURCE_NAME.rs`, built in a project from `vatwork new`."""
    binary = Path(os.environ["VATWORK_PREVIOUS_BINARY"]) if uses_previous_sdk else BINARY
    source = (Path(__file__).parent / "components" / f"{source_name}.rs").read_bytes()
    with binary.open("rb") as file:
        binary_hash = hashlib.file_digest(file, "sha256").hexdigest()[:12]
    cache = Path(os.environ["VATWORK_BUILD_CACHE"]) / f"known-{binary_hash}"
    cache.mkdir(parents=True, exist_ok=True)
    input_hash = hashlib.sha256(source + f"{features}{uses_plain_cargo}".encode()).hexdigest()[:12]
    module, project = cache / f"{source_name}-{input_hash}.wasm", cache / "component"
    environment = {name: value for name, value in os.environ.items() if name != "CARGO_TARGET_DIR"}
    if module.exists():
        return module
    with (cache / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not project.exists():
            subprocess.run([binary, "new", project.name], cwd=cache, env=environment, stdout=sys.stderr, check=True)
            with (project / "Cargo.toml").open("a") as manifest:
                manifest.write("\n[features]\nv2 = []\nkey = []\noutcome = []\nnested = []\nswap = []\n")
        (project / "src/lib.rs").write_bytes(source)
        command, output = [binary, "build"], "target/components/component.wasm"
        if uses_plain_cargo:
            command = ["cargo", "build", "--release", "--target", "wasm32-unknown-unknown"]
            output = "target/wasm32-unknown-unknown/release/component.wasm"
        command += ["--features", features] if features else []
        subprocess.run(command, cwd=project, env=environment, stdout=sys.stderr, check=True)
        shutil.copyfile(project / output, cache / "partial.wasm")
        (cache / "partial.wasm").rename(module)
    return module


def refer_to(component):
    return {"$ref": f"root:{component}"}


class Cluster:
    """Has the methods of `audit.cluster.Cluster`, with its coroutines run to completion."""

    def __init__(self, node_count=3, node_flags=(), **options):
        self.scratch_directory = Path(cleanups.enter_context(tempfile.TemporaryDirectory(prefix="known-")))
        self.inner = audit_cluster.Cluster(BINARY, self.scratch_directory / "cluster", node_flags)
        cleanups.callback(self.inner.destroy)
        self.create(node_count, **{"shard_count": 1, **options})

    def __getattr__(self, name):
        attribute = getattr(self.inner, name)
        if asyncio.iscoroutinefunction(attribute):
            return lambda *arguments, **options: asyncio.run(attribute(*arguments, **options))
        return attribute

    def deploy_component(self, name, module, shard=1, **arguments):
        return self.query_json("deploy", name, module, json.dumps(arguments), "--shard", shard)

    def call_method(self, component, method, **arguments):
        return self.run_command("call", component, method, json.dumps(arguments)).parse_json()

    def start_command(self, *arguments):
        command = [BINARY, *map(str, arguments), "--config", self.config_path]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        cleanups.callback(process.kill)
        return process

    def connect_client(self, node=None):
        """With `node`, the client's only configured endpoint is that node."""
        path = self.config_path
        if node:
            path, endpoint = (
                self.directory / f"client-{node}.toml",
                f"{self.get_host(node)}:{audit_cluster.CLIENT_PORT}",
            )
            path.write_text(
                re.sub(r"endpoints = \[[^]]*]", f'endpoints = ["{endpoint}"]', self.config_path.read_text())
            )
        return cleanups.enter_context(Client(path))

    def send_http(self, node, path, body=None, *, key=None, token=None, method="POST", timeout_s=10):
        """Returns `(status, body)`. Status 0 is a timeout or a transport error."""
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        address = (self.get_host(node), audit_cluster.CLIENT_PORT)
        headers = {"Authorization": f"Bearer {token or self.token}", **({"Idempotency-Key": key} if key else {})}
        with contextlib.closing(
            http.client.HTTPSConnection(*address, context=context, timeout=timeout_s)
        ) as connection:
            try:
                connection.request(method, path, None if body is None else json.dumps(body), headers)
                response = connection.getresponse()
                text = response.read().decode()
            except (OSError, http.client.HTTPException) as error:
                return 0, repr(error)
        return response.status, json.loads(text) if text.startswith("{") else text

    def copy_disk(self, node):
        """Stops `node`, copies its directory, starts it again and returns the copy."""
        self.stop_node(node, signal.SIGTERM)
        copy = shutil.copytree(self.get_node_directory(node), self.scratch_directory / f"copy-{node}")
        self.start_node(node)
        assert self.wait_until_healthy(60), f"node={node} did not recover after the copy"
        return copy

    def partition_nodes(self, side):
        """Blocks both directions between the nodes of `side` and all others."""
        pairs = [(inside, outside) for inside in side for outside in self.nodes if outside not in side]
        self.block_directions(pairs + [pair[::-1] for pair in pairs])

    def reconnect_and_get_events(self, component, event_count):
        """Restores every link, and returns the events of `component` once it has `event_count`."""
        self.block_directions([])
        self.wait_until_healthy(30)
        assert wait_until(lambda: len(self.call_method(component, "get_events")) == event_count, 30)
        return self.call_method(component, "get_events")

    def print_status(self):
        result = self.run_command("cluster", "status", "--timeout", 5)
        print(result.stdout, result.stderr)


class RawStream:
    """One `Exchange` stream to `node`, as docs/grpc.md describes it."""

    def __init__(self, cluster, node):
        credentials = grpc.ssl_channel_credentials((cluster.directory / "ca.pem").read_bytes())
        address = f"{cluster.get_host(node)}:{audit_cluster.CLIENT_PORT}"
        options = [("grpc.ssl_target_name_override", "vatwork"), ("grpc.enable_http_proxy", 0)]
        channel = cleanups.enter_context(grpc.secure_channel(address, credentials, options))
        exchange = channel.stream_stream(
            "/vatwork.v1.Gateway/Exchange",
            gateway_pb2.ClientFrame.SerializeToString,
            gateway_pb2.ServerFrame.FromString,
        )
        self.outgoing, self.responses, self.request_count = queue.Queue(), {}, 0
        metadata = [("authorization", f"Bearer {cluster.token}")]
        self.incoming = exchange(iter(self.outgoing.get, None), metadata=metadata, timeout=60)

    def send_requests(self, *bodies):
        """Sends one frame, and returns its request IDs."""
        request_ids = range(self.request_count + 1, self.request_count + 1 + len(bodies))
        self.request_count += len(bodies)
        requests = [
            gateway_pb2.Request(request_id=request_id, **body)
            for request_id, body in zip(request_ids, bodies, strict=False)
        ]
        self.outgoing.put(gateway_pb2.ClientFrame(requests=requests))
        return request_ids

    def wait_for_response(self, request_id):
        while request_id not in self.responses:
            frame = next(self.incoming)
            self.responses |= {item.request_id: item for item in frame.responses if not item.HasField("accepted")}
        return self.responses[request_id]

    def perform_request(self, **body):
        return self.wait_for_response(self.send_requests(body)[0])
