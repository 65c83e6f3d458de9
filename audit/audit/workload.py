"""Concurrent clients of one recorder in each shard. Every request and response is recorded."""

import asyncio
import itertools
import json
import random
import re
import time
from collections.abc import Awaitable, Coroutine
from pathlib import Path
from typing import Any

from vatwork import Client, errors

from audit.cluster import Cluster
from audit.http_client import HttpClient

LOG_PAGE_SIZE = 4000
METHOD_WEIGHTS = {
    "append_operation": 6,
    "relay_message": 6,
    "request_deferred": 3,
    "pass_ticket": 3,
    "fail_delivery": 2,
    "spawn_child": 0.5,
    "relay_burst": 0,
}


class Workload:
    """`operations` and `upgrades` are the history. An operation's `status` is one of:

    `answered` (has `response`), `saved` (one-way, acknowledged), `refused`, `unknown`.
    """

    def __init__(self, cluster: Cluster, module_directory: Path, seed: int) -> None:
        self.cluster, self.module_directory, self.seed = cluster, module_directory, seed
        self.http = HttpClient(cluster)
        self.shards: dict[str, int] = {}
        self.operations: list[dict] = []
        self.upgrades: list[dict] = []
        self.repeats: list[dict] = []
        self.session_references: list[dict] = []
        self.client_promises: list[dict] = []
        self.probes: list[dict] = []
        self.method_weights = dict(METHOD_WEIGHTS)
        self.payload_bytes = 0
        self.retries_with_new_key = False  # A planted client defect.
        self._counter = itertools.count()
        self._tasks: list[asyncio.Task] = []
        self._python_client: Client | None = None
        self._is_stopping = False

    async def deploy_recorders(self) -> None:
        cluster, module = self.cluster, self.module_directory / "recorder_v1.wasm"
        module_hash = (await cluster.run_command("upload", module)).stdout.strip()
        await cluster.run_command("upload", self.module_directory / "recorder_v2.wasm")
        for shard in [entry["shard"] for entry in await cluster.list_shards()][1:]:
            name = f"recorder-{shard}"
            arguments = json.dumps({"name": name, "spawner": [{"$ref": "spawner"}, module_hash]})
            await cluster.deploy_name(name, module, arguments, "--shard", shard)
            self.shards[name] = shard
        self._python_client = await asyncio.to_thread(Client, cluster.config_path)
        session = (await self.http.send_expecting_success("sessions", {}))["session"]
        roots = {}
        for name in self.shards:
            roots[name] = (await self.http.send_expecting_success(f"sessions/{session}/import/{name}"))["result"]
        for root, name in itertools.product(roots.values(), roots):
            path = f"sessions/{session}/references/{root['$ref']}/call/connect_peer"
            await self.http.send_expecting_success(path, {"name": name, "peer": roots[name]}, f"{root['$ref']}-{name}")

    def start_clients(self, *, has_upgrades: bool = True, has_sessions: bool = True) -> None:
        self._is_stopping = False
        for name in self.shards:
            self._start_task(self._run_http_client(name, "keyed-a", interval_s=0.04))
            self._start_task(self._run_http_client(name, "keyed-b", interval_s=0.15))
        self._start_task(self._run_unkeyed_client())
        self._start_task(self._repeat_old_keys())
        for index in range(2 if has_sessions else 0):
            self._start_task(self._run_session_client(f"session-{index}"))
        if has_sessions:
            self._start_task(self._run_reference_client())
        if has_upgrades:
            self._start_task(self._run_upgrades())

    def start_probes(self) -> None:
        """Times calls that cross each pair of shards."""
        for component, peer in itertools.permutations(self.shards, 2):
            self._start_task(self._run_probe(component, peer))

    async def _run_probe(self, component: str, peer: str) -> None:
        while not self._is_stopping:
            probe = {"component": component, "peer": peer, "start_s": time.monotonic(), "end_s": None}
            self.probes.append(probe)
            await self.http.send_until_answered(f"components/{component}/call/probe_peer", {"peer": peer})
            probe["end_s"] = time.monotonic()
            await asyncio.sleep(0.2)

    def _start_task(self, coroutine: Coroutine) -> None:
        self._tasks.append(asyncio.create_task(coroutine))

    async def stop_clients(self, timeout_s: float) -> bool:
        """Returns whether every request in progress was answered within `timeout_s`."""
        self._is_stopping = True
        if not self._tasks:
            return True
        finished, unfinished = await asyncio.wait(self._tasks, timeout=timeout_s)
        self._tasks = []
        for task in unfinished:
            task.cancel()
        for task in finished:
            task.result()
        return not unfinished

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await self.http.close()
        if self._python_client:
            await asyncio.to_thread(self._python_client.close)

    def _choose_request(self, generator: random.Random) -> tuple[str, dict]:
        method = generator.choices(list(self.method_weights), list(self.method_weights.values()))[0]
        peer, decider = generator.choices(list(self.shards), k=2)
        flag, delay_ms = generator.random() < 0.5, generator.choice([0, 50, 500, 3000])
        if method == "append_operation":
            payload = generator.randbytes(self.payload_bytes // 2).hex()
            return method, {"payload": payload} if payload else {}
        extra_arguments: dict[str, dict] = {
            "request_deferred": {"decider": decider, "is_durable": flag, "delay_ms": delay_ms},
            "pass_ticket": {"is_transient": flag, "delay_ms": delay_ms},
            "relay_burst": {"count": 2000},
            "fail_delivery": {"must_trap": flag},
        }
        return method, {"peer": peer, **extra_arguments.get(method, {})}

    def begin_operation(self, client: str, component: str, method: str, arguments: dict) -> dict:
        identifier = f"op{next(self._counter)}"
        operation = {
            "id": identifier,
            "client": client,
            "component": component,
            "method": method,
            "arguments": {"id": identifier, **arguments},
            "status": "unknown",
            "start_s": time.monotonic(),
            "end_s": None,
        }
        self.operations.append(operation)
        return operation

    @staticmethod
    def finish_operation(operation: dict, status: str, response: dict | None = None) -> None:
        operation.update(status=status, response=response, end_s=time.monotonic())

    async def call_keyed(
        self, client: str, component: str, method: str, arguments: dict, is_one_way: bool = False
    ) -> dict:
        operation = self.begin_operation(client, component, method, arguments)
        path = f"components/{component}/{'send' if is_one_way else 'call'}/{method}"
        if self.retries_with_new_key:
            await self.http.send_once(path, operation["arguments"], f"{operation['id']}-first")
        status, response = await self.http.send_until_answered(path, operation["arguments"], operation["id"])
        self.finish_operation(operation, "saved" if is_one_way and status == 200 else "answered", response)
        if operation["arguments"].pop("payload", None) is None:
            operation["repeatable_path"] = path
        return operation

    async def _run_http_client(self, component: str, client: str, interval_s: float) -> None:
        generator = random.Random(f"{self.seed}/{component}/{client}")
        while not self._is_stopping:
            method, arguments = self._choose_request(generator)
            is_one_way = method != "fail_delivery" and generator.random() < 0.25
            await self.call_keyed(client, component, method, arguments, is_one_way)
            await asyncio.sleep(interval_s)

    async def _run_unkeyed_client(self) -> None:
        generator = random.Random(f"{self.seed}/unkeyed")
        while not self._is_stopping:
            component = generator.choice(list(self.shards))
            operation = self.begin_operation("unkeyed", component, "append_operation", {})
            path = f"components/{component}/call/append_operation"
            status, response = await self.http.send_once(path, operation["arguments"], timeout_s=3)
            if status == 503 and response["error"].get("outcome_unknown") is False:
                self.finish_operation(operation, "refused", response)
            elif status not in (0, 503):
                self.finish_operation(operation, "refused" if status == 429 else "answered", response)
            await asyncio.sleep(0.03)

    async def _repeat_old_keys(self) -> None:
        generator = random.Random(f"{self.seed}/repeats")
        while not self._is_stopping:
            await asyncio.sleep(0.05)
            window = self.operations[-generator.choice([200, 1_000_000]) :]
            if window and (path := (operation := generator.choice(window)).get("repeatable_path")):
                _, response = await self.http.send_until_answered(path, operation["arguments"], operation["id"])
                self.repeats.append({"id": operation["id"], "response": response})

    async def _run_session_client(self, client: str) -> None:
        """Pipelines up to 64 calls of one Python client session to all recorders."""
        generator = random.Random(f"{self.seed}/{client}")
        shard = generator.choice(list(self.shards.values()))
        assert self._python_client
        session = await asyncio.to_thread(self._python_client.open_session, shard=shard, sheds_load=False)
        roots = {name: await asyncio.to_thread(session.import_name, name) for name in self.shards}
        window = asyncio.Semaphore(64)

        async def record_response(operation: dict, pending: Awaitable) -> None:
            try:
                self.finish_operation(operation, "answered", {"result": await pending})
            except errors.VatworkError as error:
                kind = type(error).__name__.removesuffix("Error").lower()
                # An upgrade from 0.2 refuses the session's names, and the calls that follow such a refusal.
                has_old_name = "was issued before 0.3" in str(error)
                status = "refused" if has_old_name or isinstance(error, errors.PredecessorRefusedError) else "answered"
                self.finish_operation(operation, status, {"error": {"kind": kind, "message": str(error)}})
                if has_old_name:
                    roots[operation["component"]] = await asyncio.to_thread(session.import_name, operation["component"])
            window.release()

        async with asyncio.TaskGroup() as group:
            while not self._is_stopping:
                component = generator.choice(list(roots))
                for _ in range(6):
                    await window.acquire()
                    method, arguments = self._choose_request(generator)
                    operation = self.begin_operation(client, component, method, arguments)
                    pending = roots[component].start_call(method, **operation["arguments"])
                    operation["arguments"].pop("payload", None)
                    group.create_task(record_response(operation, pending))
                await asyncio.sleep(0.1)

    async def _run_reference_client(self) -> None:
        """One HTTP session holds objects, waits for deferred answers and monitors every recorder."""
        generator, send_request = random.Random(f"{self.seed}/references"), self.http.send_until_answered
        session = "sessions/" + (await send_request("sessions", {}))[1]["session"]
        roots = {name: (await send_request(f"{session}/import/{name}"))[1]["result"]["$ref"] for name in self.shards}

        async def use_reference(name: str, operation: str, *arguments: Any, **options: Any) -> dict:
            """The refusal of a name that a release before 0.3 has issued gives its replacement."""
            _, response = await send_request(f"{session}/references/{name}/{operation}", *arguments, **options)
            if match := re.search(r"use name=(\S+) instead", response.get("error", {}).get("message", "")):
                return await use_reference(match[1], operation, *arguments, **options)
            return response

        async def monitor_recorder(name: str) -> None:
            response = await use_reference(roots[name], "monitor", key=f"monitor-{name}", timeout_s=5)
            self.client_promises.append({"id": name, "is_monitor": True, "response": response})

        async def hold_reference(identifier: str, root: str, delay_ms: int, is_durable: bool) -> None:
            response = await use_reference(root, "call/create_ticket", {"id": identifier}, f"create-{identifier}")
            name = response["result"]["$ref"]
            arguments = {"id": identifier, "is_durable": is_durable, "delay_ms": delay_ms}
            response = await use_reference(root, "call/defer_answer", arguments, f"defer-{identifier}")
            self.client_promises.append({"id": identifier, "is_monitor": False, "response": response})
            response = await use_reference(name, "call/get_identity")
            self.session_references.append({"id": identifier, "name": name, "response": response})

        monitors = [asyncio.create_task(monitor_recorder(name)) for name in roots]
        try:
            async with asyncio.TaskGroup() as group:
                while not self._is_stopping:
                    root, delay_ms = generator.choice(list(roots.values())), generator.choice([0, 500, 3000])
                    identifier = f"held{next(self._counter)}"
                    group.create_task(hold_reference(identifier, root, delay_ms, generator.random() < 0.5))
                    await asyncio.sleep(0.1)
        finally:
            for monitor in monitors:
                monitor.cancel()

    async def upgrade_recorder(self, component: str, mode: str, version: int, peer: str) -> dict:
        """`mode` is `commit`, `fail` (the new version's start returns an error) or `dry-run`."""
        identifier = f"upgrade{next(self._counter)}"
        upgrade = {"id": identifier, "component": component, "mode": mode, "version": version}
        upgrade.update(start_s=time.monotonic(), end_s=None, exit_code=None, output="")
        self.upgrades.append(upgrade)
        result = await self.cluster.run_command(
            "upgrade",
            component,
            self.module_directory / f"recorder_v{version}.wasm",
            json.dumps({"id": identifier, "peer": peer, "must_fail": mode == "fail"}),
            "--json",
            *(["--dry-run"] if mode == "dry-run" else []),
        )
        output = result.stdout if result.exit_code == 0 else result.stderr
        upgrade.update(end_s=time.monotonic(), exit_code=result.exit_code, output=output)
        return upgrade

    async def _run_upgrades(self) -> None:
        generator = random.Random(f"{self.seed}/upgrades")
        while not self._is_stopping:
            component, peer = generator.choices(list(self.shards), k=2)
            mode = generator.choice(["commit", "commit", "commit", "fail", "dry-run"])
            await self.upgrade_recorder(component, mode, generator.choice([1, 2]), peer)
            await asyncio.sleep(generator.uniform(0.2, 1.2))


async def read_final_logs(http: HttpClient, components: list[str]) -> dict[str, list]:
    """Reads the logs once no entry has been added for longer than the longest timer."""
    previous_lengths = None
    while True:
        lengths = [await http.call_method(name, "get_log_length") for name in components]
        if lengths == previous_lengths:
            break
        previous_lengths = lengths
        await asyncio.sleep(4)
    logs: dict[str, list] = {name: [] for name in components}
    for name, length in zip(components, lengths, strict=True):
        for start_index in range(0, length, LOG_PAGE_SIZE):
            logs[name] += await http.call_method(name, "read_log", start_index=start_index, limit=LOG_PAGE_SIZE)
    return logs
