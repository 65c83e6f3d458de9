"""The state of one scenario run: its cluster, workload, event log and findings."""

import asyncio
import gzip
import json
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from audit.checker import Checker
from audit.cluster import Cluster
from audit.http_client import HttpClient
from audit.workload import Workload, read_final_logs

STALL_THRESHOLD_S = 1.5  # The product's target for serving again after the loss of a leader.
RECOVERY_TIMEOUT_S = 120

ScenarioFunction = Callable[["Context"], Awaitable[None]]


class Scenario(NamedTuple):
    group: str
    run: ScenarioFunction
    modules: Sequence[str]  # Besides the common ones.
    needs_previous_release: bool


class Release(NamedTuple):
    binary: Path
    module_directory: Path


SCENARIOS: dict[str, Scenario] = {}


def register_scenario(
    group: str, modules: Sequence[str] = (), *, needs_previous_release: bool = False
) -> Callable[[ScenarioFunction], ScenarioFunction]:
    def add_function(function: ScenarioFunction) -> ScenarioFunction:
        name = function.__name__.removeprefix("run_").replace("_", "-")
        SCENARIOS[name] = Scenario(group, function, modules, needs_previous_release)
        return function

    return add_function


class Context:
    def __init__(self, scenario: str, binary: Path, module_directory: Path, directory: Path, seed: int) -> None:
        self.scenario = scenario
        self.binary, self.module_directory = binary, module_directory
        self.directory, self.seed = directory, seed
        self.generator = random.Random(seed)
        self.start_s = time.monotonic()
        self.faults: list[tuple[float, str]] = []
        self.violations: list[str] = []
        self.evidence: Counter[str] = Counter()
        self.measurements: dict[str, object] = {}
        self.clusters: list[Cluster] = []
        self.cluster: Cluster
        self.workload: Workload
        self.previous_release: Release | None = None

    def log_event(self, message: str) -> None:
        line = f"{time.monotonic() - self.start_s:7.1f} {message}"
        print(f"{self.scenario}: {line}", flush=True)
        with (self.directory / "events.log").open("a") as file:
            print(line, file=file)

    def record_fault(self, description: str) -> None:
        self.faults.append((time.monotonic(), description))
        self.log_event(f"fault: {description}")

    def record_violation(self, description: str) -> None:
        self.violations.append(description)
        self.log_event(f"VIOLATION {description}")

    def record_violations(self, violations: list[str]) -> None:
        for violation in violations[:10]:
            self.log_event(f"VIOLATION {violation}")
        self.violations += violations

    def save_record(self, record: object, name: str) -> None:
        with gzip.open(self.directory / f"{name}.json.gz", "wt", compresslevel=1) as file:
            json.dump(record, file)

    def record_measurement(self, name: str, value: object) -> None:
        self.measurements[name] = value
        self.log_event(f"measured: {name} = {value}")

    async def create_cluster(self, node_count: int, node_flags: Sequence[str] = (), **options: Any) -> Cluster:
        cluster = Cluster(self.binary, self.directory / f"cluster-{len(self.clusters)}", node_flags)
        self.clusters.append(cluster)
        await cluster.create(node_count, **options)
        return cluster

    async def set_up(self, node_count: int, node_flags: Sequence[str] = (), **options: Any) -> None:
        """Creates a cluster with a recorder in each shard. The clients are not started."""
        self.cluster = await self.create_cluster(node_count, node_flags, **options)
        self.workload = Workload(self.cluster, self.module_directory, self.seed)
        await self.workload.deploy_recorders()

    async def log_status(self) -> None:
        result = await self.cluster.run_command("cluster", "status", "--timeout", 5)
        self.log_event(f"cluster status:\n{result.stdout}{result.stderr}")

    async def require_recovery(self, description: str) -> None:
        """Reports a violation, and ends the scenario, unless all shards become healthy unaided."""
        start_s = time.monotonic()
        if not await self.cluster.wait_until_healthy(RECOVERY_TIMEOUT_S):
            await self.log_status()
            raise TimeoutError(f"not healthy {RECOVERY_TIMEOUT_S} s after {description}")
        self.log_event(f"healthy after {time.monotonic() - start_s:.1f} s")

    def require_detection(self, description: str, violations: Iterable[str], expected_kind: str) -> None:
        """`violations` are what a check reports for a planted fault."""
        kinds = Counter(violation.partition(":")[0] for violation in violations)
        self.log_event(f"planted {description}: the checker reports {dict(kinds)}")
        self.evidence["planted_faults"] += 1
        if expected_kind not in kinds:
            self.record_violation(f"checker: planted fault {description} gave no {expected_kind!r} violation")

    def list_stalled_components(self, minimum_s: float) -> list[str]:
        """Returns the recorders whose current keyed request has waited for `minimum_s`."""
        deadline = time.monotonic() - minimum_s
        return sorted(
            operation["component"]
            for operation in self.workload.operations
            if operation["client"] == "keyed-a" and not operation["end_s"] and operation["start_s"] < deadline
        )

    def report_stalls(self) -> None:
        """Groups overlapping slow keyed requests, and names the fault that preceded each group."""
        stalls: list[dict] = []
        for operation in self.workload.operations:
            start_s, end_s = operation["start_s"], operation["end_s"] or time.monotonic()
            if operation["client"] != "keyed-a" or end_s - start_s < STALL_THRESHOLD_S:
                continue
            if not stalls or start_s > stalls[-1]["end_s"]:
                stalls.append({"start_s": start_s, "end_s": end_s, "longest_s": 0, "components": set()})
            stall = stalls[-1]
            stall.update(end_s=max(stall["end_s"], end_s), longest_s=max(stall["longest_s"], end_s - start_s))
            stall["components"].add(operation["component"])
        for stall in stalls:
            causes = [text for fault_s, text in self.faults if fault_s < stall["start_s"] + 0.5]
            self.log_event(
                f"stall: at {stall['start_s'] - self.start_s:.1f} s for {stall['longest_s']:.1f} s in"
                f" {len(stall['components'])} of {len(self.workload.shards)} shards, after {causes[-1:]}"
            )
        self.measurements["longest_stall_s"] = round(max((s["longest_s"] for s in stalls), default=0), 1)

    async def collect_record(self, http: HttpClient | None = None) -> dict:
        workload = self.workload
        if not await workload.stop_clients(RECOVERY_TIMEOUT_S):
            await self.log_status()
            self.record_violation(f"liveness: requests were unanswered for {RECOVERY_TIMEOUT_S} s without a fault")
        async with asyncio.timeout(2 * RECOVERY_TIMEOUT_S):
            logs = await read_final_logs(http or workload.http, list(workload.shards))
        history_fields = ("operations", "upgrades", "repeats", "session_references", "client_promises")
        return {"logs": logs, **{field: getattr(workload, field) for field in history_fields}}

    def check_record(self, record: dict, name: str = "record") -> None:
        self.save_record(record, name)
        checker = Checker(record)
        self.record_violations(checker.find_violations())
        self.evidence.update(checker.count_evidence())

    async def check_cluster(self, cluster: Cluster, *, has_recount: bool = True) -> None:
        """Checks what the recorders cannot see: dead letters, reference counts and node exits."""
        for summary in await cluster.query_json("list"):
            if summary["dead_letter_count"] and summary["name"] in self.workload.shards:
                letters = await cluster.run_command("dead-letters", summary["component"])
                self.record_violation(f"dead letters: {summary['name']}: {letters.stdout[:600]}")
        if has_recount:
            recount = await cluster.run_command("recount")
            if recount.exit_code != 0:
                self.record_violation(f"recount: {recount.stdout[-600:]} {recount.stderr}")
        for node in cluster.nodes:
            if node in cluster.processes and not cluster.is_running(node):
                self.record_violation(f"exit: node={node} has exit_code={cluster.processes[node].returncode}")
            for line in cluster.get_log_path(node).read_text(errors="replace").splitlines():
                if "panicked at" in line and "recorder" not in line and "src/lib.rs" not in line:
                    self.record_violation(f"panic: node={node}: {line[:300]}")

    async def finish_and_check(self, *, has_recount: bool = True) -> None:
        record = await self.collect_record()
        self.report_stalls()
        self.check_record(record)
        await self.check_cluster(self.cluster, has_recount=has_recount)

    async def close(self) -> None:
        try:
            if hasattr(self, "workload"):
                await self.workload.close()
        finally:
            for cluster in self.clusters:
                cluster.destroy()
