"""Prints where the time of one run went, from the records of its machines. See README.md."""

import argparse
import gzip
import json
import re
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import accumulate
from pathlib import Path

BUSY_STATES = ("cpu.user", "cpu.nice", "cpu.system", "cpu.irq", "cpu.softirq")
TICK_US = 10_000
# A machine has finished a phase once it has done this share of its work beyond the steady traffic.
FINISHED_SHARE = 0.95
REPORT_KEYS = re.compile(r"^(messages_per_second|goodput.*|.*worst_p99_ms|.*_s|.*_per_message|missed.*|failure)$")
EVENTS = ("leader changed", "transferring leadership", "node is starved", "slow step", "slow log sync")

Period = tuple[float, float]


class Machine:
    def __init__(self, path: Path) -> None:
        record = json.loads(gzip.decompress(path.read_bytes()))
        self.name, self.times, self.log = path.name.split(".")[0], record["times"], record["log"]
        self.output = "\n".join(line for _, line in record["output"])
        # A shard's counters restart from zero with each leader, and are summed over the machine's shards.
        self.totals: dict[str, list[int]] = {}
        for series, differences in record["differences"].items():
            totals = accumulate(max(difference or 0, 0) for difference in differences)
            name = series.split("{")[0]
            earlier = self.totals.get(name, [0] * len(self.times))
            self.totals[name] = [total + other for total, other in zip(totals, earlier, strict=True)]

    def find_index(self, time: float) -> int:
        return min(bisect_left(self.times, time), len(self.times) - 1)

    def measure_rate(self, prefixes: str | tuple[str, ...], period: Period) -> float:
        """The increase per second of all counters whose names begin with one of `prefixes`."""
        start, end = map(self.find_index, period)
        columns = (column for name, column in self.totals.items() if name.startswith(prefixes))
        return sum(column[end] - column[start] for column in columns) / max(self.times[end] - self.times[start], 1e-3)

    def find_finish_time(self, name: str, period: Period, steady_period: Period) -> float | None:
        """Seconds from the start of `period`. None if the counter `name` did not exceed its steady rate."""
        start, end = self.find_index(period[0]) - 1, self.find_index(period[1])
        column, rate = self.totals.get(name, [0] * len(self.times)), self.measure_rate(name, steady_period)
        times = self.times[start : end + 1]
        excess = [column[start + index] - column[start] - rate * (time - times[0]) for index, time in enumerate(times)]
        if excess[-1] <= rate * (period[1] - period[0]) / 2:
            return None
        first = next(index for index, work in enumerate(excess) if work >= FINISHED_SHARE * excess[-1])
        return times[first] - period[0]

    def count_events(self, period: Period) -> Counter[str]:
        lines = [line for time, line in self.log if period[0] <= time < period[1]]
        return Counter(event for event in EVENTS for line in lines if event in line)


def describe_distribution(values: Iterable[tuple[float | None, str]]) -> str:
    """The median, the 90th percentile, and the three highest with their machines."""
    ranking = sorted((round(value, 2), name) for value, name in values if value is not None)
    if not ranking:
        return "none"
    highest = ", ".join(f"{value:.5g} ({name})" for value, name in reversed(ranking[-3:]))
    return f"{ranking[len(ranking) // 2][0]:9.5g}{ranking[len(ranking) * 9 // 10][0]:9.5g}   {highest}"


def list_measures(period: Period) -> dict[str, Callable[[Machine], float | None]]:
    def create_ratio(numerator: str | tuple[str, ...], denominator: str | None, scale: float) -> Callable:
        def measure_ratio(machine: Machine) -> float | None:
            divisor = machine.measure_rate(denominator, period) if denominator else 1
            return scale * machine.measure_rate(numerator, period) / divisor if divisor else None

        return measure_ratio

    entries = "node_proposed_entry_count"
    return {
        "machine busy, % of its cores": create_ratio(BUSY_STATES, "cpu.", 100),
        "machine stolen by the host, %": create_ratio("cpu.steal", "cpu.", 100),
        "machine idle during disk I/O, %": create_ratio("cpu.iowait", "cpu.", 100),
        "machine busy, % of one core": create_ratio(BUSY_STATES, None, TICK_US / 1e4),
        "process running, % of one core": create_ratio("running_us.", None, 1e-4),
        "  workers": create_ratio("running_us.worker", None, 1e-4),
        "  log writer": create_ratio("running_us.log-writer", None, 1e-4),
        "  compiler": create_ratio(("running_us.compiler", "running_us.code-"), None, 1e-4),
        "  RocksDB": create_ratio(("running_us.rocksdb", "running_us.state-"), None, 1e-4),
        "process waiting for a core, %": create_ratio("runnable_us.", None, 1e-4),
        "workers have work, % of the time": create_ratio("worker_busy_us", None, 1e-4),
        "log is syncing, % of the time": create_ratio("process_log_write_us", None, 1e-4),
        "sync, ms": create_ratio("process_log_write_us", "process_fsync_count", 1e-3),
        "entry waits for its proposal, ms": create_ratio("node_batch_wait_us", entries, 1e-3),
        "entry waits for its commit, ms": create_ratio("node_commit_wait_us", entries, 1e-3),
        "deliveries/s": create_ratio(("shard_message_count", "shard_notification_count"), None, 1),
        "entries/s": create_ratio(entries, None, 1),
        "syncs/s": create_ratio("process_fsync_count", None, 1),
        "packets/s sent to peers": create_ratio("node_sent_packet_count", None, 1),
        "TCP segments/s": create_ratio("tcp.OutSegs", None, 1),
        "TCP retransmissions/s": create_ratio("tcp.RetransSegs", None, 1),
        "wake-ups/s": create_ratio("run_count.", None, 1),
    }


def print_period(title: str, period: Period, nodes: list[Machine]) -> None:
    print(f"\n{f'{title}, {period[1] - period[0]:.1f} s':<36}{'50%':>9}{'90%':>9}   highest")
    for name, measure in list_measures(period).items():
        print(f"{name:<36}{describe_distribution((measure(node), node.name) for node in nodes)}")
    print("log records:", dict(sum((node.count_events(period) for node in nodes), Counter())))


def print_report(report: dict) -> None:
    print(" ".join(f"{key}={value}" for key, value in report.items() if REPORT_KEYS.match(key)))
    for name, latency in [*report["classes"].items(), ("generator_lag", report["generator_lag"])]:
        print(f"{name:<24}", " ".join(f"{key}={value}" for key, value in latency.items()))
    for step in report.get("ramp", []):
        print("step", " ".join(f"{key}={value}" for key, value in step.items() if key != "classes"))
    print("p99 of each interval, ms:", *(round(interval.get("p99_ms", 0)) for interval in report["series"]))


def print_phases(markers: dict[str, float], steady_period: Period, nodes: list[Machine]) -> None:
    print(f"\n{'Machines finished after, s':<36}{'50%':>9}{'90%':>9}   last")
    for title, counter, start, end in [
        ("loading the hub's module", "running_us.compiler", "hub upgrade requested", "hub upgraded"),
        ("handling rejections", "shard_notification_count", "hub upgrade requested", "waiters resubscribed"),
        ("upgrading members", "shard_upgrade_count", "wave of upgrades started", "wave of upgrades finished"),
    ]:
        period = (markers[start], markers[end] + 0.2)
        finish_times = ((node.find_finish_time(counter, period, steady_period), node.name) for node in nodes)
        print(f"{title:<36}{describe_distribution(finish_times)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="of every node, and of the listening generator")
    machines = [Machine(path) for path in parser.parse_args().records]
    generator = next(machine for machine in machines if machine.output.startswith("{"))
    nodes = [machine for machine in machines if "node_uptime_ms" in machine.totals]
    print_report(json.loads(generator.output))

    markers = {line.partition(" s  ")[2]: time for time, line in generator.log}
    start = markers["Measuring"]
    for name, time in markers.items():
        print(f"{time - start:7.2f} s  {name}")
    if "hub upgrade requested" in markers:
        steady_period = (start, markers["hub upgrade requested"])
        print_period("Before the upgrade", steady_period, nodes)
        print_period("Storm", (markers["hub upgraded"], markers["waiters resubscribed"]), nodes)
        print_phases(markers, steady_period, nodes)
    else:
        print_period("Measured period", (start, markers["Waiting for the last replies, then auditing"]), nodes)


if __name__ == "__main__":
    main()
