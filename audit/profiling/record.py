"""Runs a node or a load generator, and records what its machine does meanwhile. See README.md."""

import argparse
import gzip
import http.client
import json
import signal
import ssl
import subprocess
import threading
import time
import tomllib
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import IO

SAMPLE_INTERVAL_S = 0.2
METRICS_TIMEOUT_S = 1.0
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
METRIC_PREFIXES = ("vatwork_node_", "vatwork_process_", "vatwork_worker_", "vatwork_shard_")


def read_machine_counters() -> dict[str, int]:
    """CPU times are in ticks of 10 ms, over all cores."""
    with open("/proc/stat") as file:
        ticks = file.readline().split()[1:]
    counters = {f"cpu.{state}": int(count) for state, count in zip(CPU_STATES, ticks, strict=False)}
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return counters | {f"tcp.{name}": int(values[names.index(name)]) for name in ("OutSegs", "RetransSegs")}


class ThreadMeter:
    """Sums the scheduler's statistics by thread name. A thread that has exited keeps its last reading."""

    def __init__(self, process_id: int) -> None:
        self.directory = Path(f"/proc/{process_id}/task")
        self.names: dict[str, str] = {}
        self.readings: dict[str, list[str]] = {}

    def read_counters(self) -> Counter[str]:
        with suppress(OSError):
            for thread in self.directory.iterdir():
                with suppress(OSError):
                    if thread.name not in self.names:
                        self.names[thread.name] = (thread / "comm").read_text().strip().rstrip("-0123456789")
                    self.readings[thread.name] = (thread / "schedstat").read_text().split()
        counters: Counter[str] = Counter()
        for thread_id, (running_ns, runnable_ns, run_count) in self.readings.items():
            name = self.names[thread_id]
            counters[f"running_us.{name}"] += int(running_ns) // 1000
            counters[f"runnable_us.{name}"] += int(runnable_ns) // 1000
            counters[f"run_count.{name}"] += int(run_count)
        return counters


class MetricsReader:
    def __init__(self, node_config: Path, client_config: Path) -> None:
        address = tomllib.loads(node_config.read_text())["client_address"]
        context = ssl.create_default_context(cafile=node_config.with_name("ca.pem"))
        self.connection = http.client.HTTPSConnection(address, timeout=METRICS_TIMEOUT_S, context=context)
        self.headers = {"Authorization": f"Bearer {tomllib.loads(client_config.read_text())['token']}"}

    def read_counters(self) -> dict[str, int]:
        """Returns nothing while the node does not answer. Series that are zero are left out."""
        try:
            self.connection.request("GET", "/metrics", headers=self.headers)
            text = self.connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return {}
        series = (line.split() for line in text.splitlines() if line.startswith(METRIC_PREFIXES))
        return {name.removeprefix("vatwork_"): int(value) for name, value in series if value != "0"}


def collect_lines(stream: IO[str], lines: list[tuple[float, str]]) -> None:
    for line in stream:
        lines.append((time.time(), line.rstrip()))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="written when the command ends, or at SIGTERM")
    parser.add_argument("--metrics", type=Path, nargs=2, metavar=("NODE_CONFIG", "CLIENT_CONFIG"))
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()

    metrics = MetricsReader(*arguments.metrics) if arguments.metrics else None
    process = subprocess.Popen(arguments.command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    signal.signal(signal.SIGTERM, lambda *_: process.kill())
    record: dict = {"start_time": time.time(), "output": [], "log": [], "samples": []}
    streams = [(process.stdout, record["output"]), (process.stderr, record["log"])]
    readers = [threading.Thread(target=collect_lines, args=stream) for stream in streams]
    for reader in readers:
        reader.start()
    threads = ThreadMeter(process.pid)
    while process.poll() is None:
        counters = read_machine_counters() | threads.read_counters() | (metrics.read_counters() if metrics else {})
        record["samples"].append({"time": round(time.time(), 3), **counters})
        time.sleep(SAMPLE_INTERVAL_S)
    for reader in readers:
        reader.join()
    # A column of differences compresses several times better than rows of totals.
    samples, columns = record.pop("samples"), {}
    for name in {name for sample in samples for name in sample} - {"time"}:
        previous, columns[name] = 0, []
        for sample in samples:
            value = sample.get(name)
            columns[name].append(None if value is None else value - previous)
            previous = previous if value is None else value
    record |= {"times": [sample["time"] for sample in samples], "differences": columns}
    arguments.output.write_bytes(gzip.compress(json.dumps(record, separators=(",", ":")).encode()))
    return process.returncode


if __name__ == "__main__":
    raise SystemExit(main())
