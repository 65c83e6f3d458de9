"""A local cluster whose nodes are pinned to cores, a sampler of its metrics, and a runner of `vatwork bench`."""

import collections
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path

from audit.cluster import CLIENT_PORT, PEER_PORT, reserve_subnet
from audit.verdict import exit_with_verdict, log_event, wait_until

__all__ = ["exit_with_verdict", "log_event"]

BINARY = os.environ["VATWORK_BINARY"]
IS_CONTROL, IS_VERBOSE = "--control" in sys.argv, "--verbose" in sys.argv
CORES = sorted(os.sched_getaffinity(0))[:6]
METRIC_PATTERN = re.compile(
    r"^vatwork_((?:shard|worker)_\w+|replica_(?:is_leader|term))\{([^}]*)\} (\S+)$", re.MULTILINE
)
SHARD_PATTERN = re.compile(r'shard="(\d+)"')


def get_parameter(name, default):
    """Returns the value of the argument `name=VALUE`, with the type of `default`."""
    values = [argument.partition("=")[2] for argument in sys.argv if argument.startswith(f"{name}=")]
    return type(default)(values[-1]) if values else default


def require_cores(core_count):
    if len(CORES) < core_count:
        raise RuntimeError(f"the affinity mask has core_count={len(CORES)}, expected {core_count}")


def pin_command(core_indexes, *command):
    return ["taskset", "-c", ",".join(str(CORES[index]) for index in core_indexes), *map(str, command)]


class Cluster:
    """`node_cores` has, for each node, its indexes into `CORES`."""

    def __init__(self, node_cores, shard_count, node_flags=(), replica_count=3):
        self.node_cores, self.nodes = dict(enumerate(node_cores, 1)), range(1, len(node_cores) + 1)
        self.shard_count, self.node_flags, self.replica_count = shard_count, list(node_flags), replica_count
        self.directory = Path(tempfile.mkdtemp(prefix="vatwork-stalls-"))
        self.config_path = self.directory / "client.toml"
        self.subnet, self.reservation = reserve_subnet()
        self.processes, self.helpers, self.is_closed = {}, [], False
        # Each sample is `(time_s, {(metric, shard, node): value})`. A worker's metric has shard 0.
        self.samples = []

    def __enter__(self):
        try:
            flags = ["--client-port", CLIENT_PORT, "--peer-port", PEER_PORT, "--replicas", self.replica_count]
            hosts = [f"{self.subnet}.{node}" for node in self.nodes]
            self.run_json(
                "cluster", "init", "--output-dir", self.directory, *flags, "--shards", self.shard_count, *hosts
            )
            self.token = tomllib.loads(self.config_path.read_text())["token"]
            for node in self.nodes:
                command = [BINARY, "node", "run", "--config", self.directory / f"node-{node}/node.toml"]
                with (self.directory / f"node-{node}.log").open("ab") as log:
                    self.processes[node] = subprocess.Popen(
                        pin_command(self.node_cores[node], *command, "--core-count", 2, *self.node_flags),
                        stdin=subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                    )
            if not wait_until(self.is_ready, 40, 0.3):
                raise RuntimeError("the cluster had no even leaderships within 40 s")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.is_closed = True
        for process in [*self.helpers, *self.processes.values()]:
            process.kill()
            process.wait()
        self.reservation.close()
        if destination := os.environ.get("NODE_LOG_DIRECTORY"):
            Path(destination).mkdir(parents=True, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, destination)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments):
        environment = {**os.environ, "VATWORK_CONFIG": str(self.config_path)}
        command = [BINARY, *map(str, arguments)]
        return subprocess.run(
            command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60
        )

    def run_json(self, *arguments):
        result = self.run_command(*arguments, "--json")
        if result.returncode != 0:
            raise RuntimeError(f"command={arguments[:3]} failed: {result.stderr[-500:]}")
        return json.loads(result.stdout)

    def is_ready(self):
        output = self.run_command("cluster", "status", "--json", "--timeout", 3).stdout
        self.status = status = json.loads(output) if output else None
        return (
            status
            and all(node["status"] and node["status"]["is_ready"] for node in status["nodes"])
            and all(shard["health"] == "healthy" for shard in status["shards"])
            and max(collections.Counter(self.get_initial_leaders().values()).values())
            <= -(-self.shard_count // len(self.nodes))
        )

    def get_initial_leaders(self):
        return {shard["shard"]: shard["leader"] for shard in self.status["shards"] if shard["shard"]}

    def get_exit_codes(self):
        return {node: process.returncode for node, process in self.processes.items() if process.poll() is not None}

    def read_log(self, node):
        return (self.directory / f"node-{node}.log").read_text(errors="replace")

    def start_helper(self, core_indexes, *command, **options):
        self.helpers.append(subprocess.Popen(pin_command(core_indexes, *command), stdin=subprocess.DEVNULL, **options))
        return self.helpers[-1]

    def throttle_node(self, node, stop_s, run_s, duration_s):
        """Stops and continues `node` in cycles, as a hypervisor does that steals time."""
        process, deadline = self.processes[node], time.monotonic() + duration_s
        while time.monotonic() < deadline and not self.is_closed:
            process.send_signal(signal.SIGSTOP)
            time.sleep(stop_s)
            process.send_signal(signal.SIGCONT)
            time.sleep(run_s)

    def start_sampler(self, interval_s=1.0):
        threading.Thread(target=self._sample_metrics, args=(interval_s,), daemon=True).start()

    def _sample_metrics(self, interval_s):
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        connections = {
            node: http.client.HTTPSConnection(f"{self.subnet}.{node}", CLIENT_PORT, context=context, timeout=3)
            for node in self.nodes
        }
        while not self.is_closed:
            start_s, values = time.monotonic(), collections.Counter()
            for node, connection in connections.items():
                try:
                    connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {self.token}"})
                    text = connection.getresponse().read().decode()
                except (OSError, http.client.HTTPException):
                    connection.close()
                    break
                for name, labels, value in METRIC_PATTERN.findall(text):
                    shard = SHARD_PATTERN.search(labels)
                    values[name, int(shard[1]) if shard else 0, node] += float(value)
            else:
                self.samples.append((start_s, values))
            time.sleep(max(0, start_s + interval_s - time.monotonic()))

    def list_intervals(self, start_s=0.0, end_s=float("inf")):
        samples = [sample for sample in self.samples if start_s <= sample[0] <= end_s]
        return [Interval(*pair) for pair in itertools.pairwise(samples)]


class Interval:
    """The time between two consecutive samples."""

    def __init__(self, first, second):
        (self.start_s, self.first), (self.end_s, self.second) = first, second

    def _select_keys(self, name, shards, node):
        keys = (key for key in self.second if key[0] == name)
        return [key for key in keys if (shards is None or key[1] in shards) and node in (None, key[2])]

    def get_value(self, name, shards=None, node=None):
        return sum(self.second[key] for key in self._select_keys(name, shards, node))

    def get_increase(self, name, shards=None, node=None):
        """A shard's counters restart with each leader, so a decrease counts as 0."""
        return sum(max(0, self.second[key] - self.first[key]) for key in self._select_keys(name, shards, node))

    def get_rate(self, name, shards=None, node=None):
        return self.get_increase(name, shards, node) / (self.end_s - self.start_s)

    def get_leaders(self):
        return {
            key[1]: key[2] for key, value in self.second.items() if key[0] == "replica_is_leader" and value and key[1]
        }


class Bench:
    """One `vatwork bench` process that drives `cluster`. `step_times_s` has the time of each progress line."""

    def __init__(self, cluster, core_indexes, *arguments):
        self.cluster, self.output = cluster, tempfile.TemporaryFile(dir=cluster.directory)  # noqa: SIM115
        flags = ["--config", cluster.config_path, "--data-dir", cluster.directory, "--json"]
        self.process = cluster.start_helper(
            core_indexes, BINARY, "bench", *arguments, *flags, stdout=self.output, stderr=subprocess.PIPE, text=True
        )
        self.step_times_s = {}
        threading.Thread(target=self._read_progress, daemon=True).start()

    def _read_progress(self):
        for line in self.process.stderr:
            self.step_times_s.setdefault(re.sub(r"^\s*[\d.]+ s\s+", "", line).strip(), time.monotonic())
            if IS_VERBOSE:
                log_event(line.rstrip())

    def wait_for_step(self, prefix, timeout_s=60):
        def find_time():
            return next((time_s for step, time_s in list(self.step_times_s.items()) if step.startswith(prefix)), None)

        wait_until(lambda: find_time() or self.process.poll() is not None, timeout_s, 0.02)
        if not find_time():
            raise RuntimeError(f"the benchmark did not reach step={prefix!r}: {list(self.step_times_s)[-3:]}")
        return find_time()

    def wait_for_report(self, timeout_s=100):
        wait_until(lambda: self.process.poll() is not None or self.cluster.get_exit_codes(), timeout_s)
        if exit_codes := self.cluster.get_exit_codes():
            raise RuntimeError(f"nodes have exited: exit_codes={exit_codes}")
        self.output.seek(0)
        if not (text := self.output.read()):
            raise RuntimeError(
                f"the benchmark has no report after timeout_s={timeout_s}: {list(self.step_times_s)[-3:]}"
            )
        report = json.loads(text)
        if report["violation_count"]:
            raise RuntimeError(f"the benchmark has violation_count={report['violation_count']}: {report['checker']}")
        return report


def format_figures(figures):
    return " ".join(
        f"{key}={value:.0f}" if isinstance(value, float) else f"{key}={value}" for key, value in figures.items()
    )


def start_market_load(cluster, core_indexes, shard, rate, step_count, step_s):
    """Starts `bench settlement` with one market, and `step_count` steps at `rate` that have no upgrade."""
    size_flags = ["--scale", 0.04, "--hub-placement", shard, "--seed", 1]
    step_flags = ["--warmup", 2, "--ramp", ",".join([str(rate)] * step_count), "--step-duration", step_s]
    # The measured period only ends the run, so these make it short.
    end_flags = ["--rate", rate // 4, "--duration", 1, "--retry", "durable-resolver", "--hub-references", "durable"]
    return Bench(cluster, core_indexes, "settlement", *size_flags, *step_flags, *end_flags, "--upload-early")
