"""Clients of one `ledger.rs` in each shard, and a checker of their history against the final logs."""

import asyncio
import bisect
import copy
import itertools
import json
import random
import time
from collections import Counter
from pathlib import Path

from harness import BINARY

from audit.builds import compile_module
from audit.cluster import Cluster
from audit.http_client import HttpClient

PAGE_SIZE = 2000


def build_ledger() -> Path:
    return compile_module(BINARY, Path(__file__).with_name("ledger.rs"), package="ledger")


class LedgerWorkload:
    def __init__(self, cluster: Cluster, http: HttpClient, seed: int, bulk_probability: float = 0.03) -> None:
        self.cluster, self.http, self.generator = cluster, http, random.Random(seed)
        self.bulk_probability = bulk_probability
        self.history: dict[str, list[dict]] = {}
        self.peers: dict[str, str] = {}
        self._counter = itertools.count()
        self._tasks: list[asyncio.Task] = []
        self._is_stopping = False

    async def start_clients(self, module: Path) -> None:
        for entry in (await self.cluster.list_shards())[1:]:
            name = f"ledger-{entry['shard']}"
            await self.cluster.query_json("deploy", name, module, "--shard", entry["shard"])
            self.history[name] = []
        names = list(self.history)
        self.peers = dict(zip(names, names[1:] + names[:1], strict=False))
        for name, peer in self.peers.items():
            await self.cluster.query_json("call", name, "set_peer", json.dumps({"peer": {"$ref": f"root:{peer}"}}))
        for name in names:
            self._tasks += [
                asyncio.create_task(self._run_client(name, is_reader)) for is_reader in (False, False, True)
            ]

    async def _run_client(self, name: str, is_reader: bool) -> None:
        while not self._is_stopping:
            operation = {"id": None if is_reader else f"op{next(self._counter)}", "start_s": time.monotonic()}
            self.history[name].append(operation)
            row_count = self.generator.randrange(20, 90) * (self.generator.random() < self.bulk_probability)
            method = "read_state" if is_reader else "append_operation"
            arguments = {} if is_reader else {"id": operation["id"], "row_count": row_count}
            status = 401
            while status in (401, 403):  # A node that is being removed refuses requests.
                status, response = await self.http.send_until_answered(
                    f"components/{name}/call/{method}", arguments, operation["id"], 2
                )
            operation.update(end_s=time.monotonic(), response=response)
            await asyncio.sleep(0.15 if is_reader else 0.05)

    def get_longest_wait_s(self) -> float:
        operations = itertools.chain.from_iterable(self.history.values())
        return max((time.monotonic() - item["start_s"] for item in operations if "end_s" not in item), default=0)

    async def stop_clients(self, timeout_s: float) -> bool:
        """Returns whether every request was answered within `timeout_s`."""
        self._is_stopping = True
        finished, unfinished = await asyncio.wait(self._tasks, timeout=timeout_s)
        for task in unfinished:
            task.cancel()
        for task in finished:
            task.result()
        return not unfinished

    async def _read_list(self, name: str, method: str) -> list:
        items: list = []
        while page := await self.http.call_method(name, method, start=len(items), limit=PAGE_SIZE):
            items += page
        return items

    async def find_violations(self) -> list[str]:
        violations = []
        for name, operations in self.history.items():
            log = await self._read_list(name, "list_operations")
            for _ in range(30):
                received_indexes = await self._read_list(self.peers[name], "list_received_indexes")
                if len(received_indexes) >= len(log):
                    break
                await asyncio.sleep(1)
            found = check_history(operations, log, received_indexes)
            violations += [f"{name}: {violation}" for violation in found]
            if not found:
                verify_checker(operations, log, received_indexes)
        return violations


def check_history(operations: list[dict], log: list[str], received_indexes: list[int]) -> list[str]:
    violations = [f"duplicate: id={key}" for key, count in Counter(log).items() if count > 1]
    if received_indexes != list(range(len(log))):
        violations.append(f"channel: the peer received {len(received_indexes)} of {len(log)} messages, or out of order")
    observations = []
    for operation in (operation for operation in operations if "response" in operation):
        if (result := operation["response"].get("result")) is None:
            violations.append(f"error: {operation}")
            continue
        length = result + 1 if operation["id"] else result[0]
        if length > len(log) or (operation["id"] and log[result] != operation["id"]):
            violations.append(f"loss: {operation}")
        if not operation["id"] and not result[1]:
            violations.append(f"atomicity: {operation}")
        observations.append((operation["end_s"], length, operation))
    observations.sort(key=lambda observation: observation[0])
    end_times = [observation[0] for observation in observations]
    max_lengths = [0, *itertools.accumulate((observation[1] for observation in observations), max)]
    for _, length, operation in observations:
        if length < max_lengths[bisect.bisect_left(end_times, operation["start_s"])] + bool(operation["id"]):
            violations.append(f"stale: {operation}")
    return violations


def verify_checker(operations: list[dict], log: list[str], received_indexes: list[int]) -> None:
    """Corrupts a correct record in four ways, and requires `check_history` to report each."""
    stale_operations = copy.deepcopy(operations)
    last_read = [item for item in stale_operations if not item["id"] and "response" in item][-1]
    last_read["response"]["result"][0] = 0
    for expected_kind, record in {
        "loss": (operations, log[1:], received_indexes[:-1]),
        "duplicate": (operations, log + log[:1], received_indexes),
        "channel": (operations, log, received_indexes[::-1]),
        "stale": (stale_operations, log, received_indexes),
    }.items():
        if not any(violation.startswith(expected_kind) for violation in check_history(*record)):
            raise RuntimeError(f"the checker missed a planted fault of kind={expected_kind}")
