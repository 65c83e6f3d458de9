"""Clients of the escrows in trading.rs, and the operator who rolls out their versions."""

import asyncio
import itertools
import json
import random
import time
import tomllib
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from vatwork import Client, SessionPool, errors

from audit.cluster import Cluster
from audit.http_client import HttpClient
from audit.workload import Workload, read_final_logs

TRADING_MODULES = ("escrow_v1", "escrow_v2", "escrow_v3", "contract_v1", "contract_v2")
ESCROW_COUNT, OPENING_BALANCE = 12, 1_000_000
CANARY_COUNT, DEFECTIVE_VERSION = 2, 3
MAX_OPEN_TRADE_COUNT = 48  # For each interface.
LATE_PROBE_DELAY_S = 6  # Exceeds the longest deadline plus the scenario's `exit_retention_s`.
ROLLOUT_KINDS = ("release", "defective", "contracts", "release", "rollback")
ENDED_ROLLOUT_STATES = ("completed", "aborted")

# Sends `(component, method, arguments)` with an idempotency key, and returns the finished operation.
KeyedCall = Callable[[str, str, dict], Awaitable[dict]]


def get_partner(escrow: str) -> str:
    """Returns the escrow that exchanges heartbeats and half of its trades with `escrow`."""
    return f"escrow-{int(escrow.removeprefix('escrow-')) ^ 1}"


async def convert_response(pending: Awaitable) -> dict:
    """Returns the outcome of a Python client's call in the form of an HTTP response."""
    try:
        return {"result": await pending}
    except errors.VatworkError as error:
        return {"error": {"kind": type(error).__name__.removesuffix("Error").lower(), "message": str(error)}}


class TradeWorkload(Workload):
    """`shards` has each escrow's home. Applications use a client token, which a restore must keep."""

    def __init__(self, cluster: Cluster, module_directory: Path, seed: int) -> None:
        super().__init__(cluster, module_directory, seed)
        self._counter = itertools.count(1_000_000)  # The recorders' operations have lower numbers.
        self._start_counter = itertools.count()
        self.token = ""
        self.config_path = cluster.directory / "trading.toml"
        self.rollouts: list[dict] = []
        self.module_versions: dict[str, int] = {}
        self.unix_offset_s = time.time() - time.monotonic()

    async def deploy_escrows(self, recorder_shards: dict[str, int]) -> None:
        cluster, directory = self.cluster, self.module_directory
        for module in TRADING_MODULES:
            result = await cluster.run_command("upload", directory / f"{module}.wasm")
            self.module_versions[result.stdout.strip()] = int(module[-1])
        handle = (await cluster.query_json("tag", "set", "contract", directory / "contract_v1.wasm"))["handle"]
        for index, recorder in zip(range(ESCROW_COUNT), itertools.cycle(recorder_shards)):
            name = f"escrow-{index}"
            arguments = {"name": name, "spawner": {"$ref": "spawner"}, "contract_module": handle}
            text = json.dumps(arguments | {"balance": OPENING_BALANCE})
            await cluster.deploy_name(
                name, directory / "escrow_v1.wasm", text, "--near", recorder, "--label=role=escrow"
            )
            self.shards[name] = recorder_shards[recorder]
        grants = [*(f"--root={name}" for name in self.shards), "--stream=ledger", "--stream=contracts"]
        await cluster.query_json("token", "create", "trading", *grants, "--write-config", self.config_path)
        self.token = tomllib.loads(self.config_path.read_text())["token"]
        await self.connect_cluster(cluster)
        session = "sessions/" + (await self.http.send_expecting_success("sessions", {}))["session"]
        roots = {
            name: (await self.http.send_expecting_success(f"{session}/import/{name}"))["result"] for name in self.shards
        }
        await asyncio.gather(
            *(
                self.http.send_expecting_success(
                    f"{session}/references/{root['$ref']}/call/connect_peer", {"name": name, "peer": roots[name]}
                )
                for root, name in itertools.product(roots.values(), roots)
            )
        )
        for name in self.shards:
            path = f"components/{name}/call/start_heartbeats"
            await self.http.send_expecting_success(path, {"peer": get_partner(name)}, "heartbeats")

    async def connect_cluster(self, cluster: Cluster) -> None:
        """Directs the application, with its unchanged token, to `cluster`."""
        await self.close()
        self.cluster, self.http = cluster, HttpClient(cluster, self.token)
        self.config_path = cluster.directory / "trading.toml"
        self.config_path.write_text(cluster.config_path.read_text().replace(cluster.token, self.token))
        self._python_client = await asyncio.to_thread(Client, self.config_path)

    def start_clients(self, *, has_upgrades: bool = True, has_sessions: bool = True) -> None:
        self._is_stopping = False
        self._start_task(self._run_traders("keyed-http", lambda *request: self.call_keyed("keyed-http", *request)))
        self._start_task(self._run_causal_client())
        self._start_task(self._repeat_old_keys())
        if has_sessions:
            self._start_task(self._run_http_session_traders())
            self._start_task(self._run_python_session_traders())
            self._start_task(self._run_pool_client())
        if has_upgrades:
            self._start_task(self._run_rollouts())

    def _choose_trade(self, generator: random.Random) -> tuple[str, dict]:
        names = list(self.shards)
        buyer = generator.choices(names, [1 / (rank + 1) for rank in range(len(names))])[0]
        others = [name for name in names if name != buyer]
        seller = generator.choices(others, [len(others) if name == get_partner(buyer) else 1 for name in others])[0]
        deadline_ms = generator.choice([100, 500, 1500, 3000])
        terms = {
            "buyer_amount": generator.randrange(1, 100),
            "seller_amount": 10**12 if generator.random() < 0.04 else generator.randrange(1, 100),
            "uses_decision": generator.random() < 0.5,
            "is_deadline_ordered": generator.random() < 0.6,
            "deadline_ms": deadline_ms,
            "ending": generator.choices(["commit", "confirm", "abandon"], [3, 6, 1])[0],
            "intervention": generator.choices(["none", "upgrade", "move", "terminate"], [4, 3, 2, 1])[0],
            "intervention_delay_ms": generator.choice([0, generator.randrange(deadline_ms)]),
            "move_shard": generator.choice(list(self.shards.values())),
        }
        return buyer, {"seller": seller, "terms": terms}

    async def _run_traders(self, client: str, call_keyed: KeyedCall, interval_s: float = 0.08) -> None:
        generator = random.Random(f"{self.seed}/{client}/{next(self._start_counter)}")
        window = asyncio.Semaphore(MAX_OPEN_TRADE_COUNT)

        async def run_trade(buyer: str, arguments: dict, confirmation_delay_s: float, has_probe: bool) -> None:
            trade = await call_keyed(buyer, "start_trade", arguments)
            if arguments["terms"]["ending"] == "confirm":
                await asyncio.sleep(trade["start_s"] + confirmation_delay_s - time.monotonic())
                await call_keyed(buyer, "confirm_trade", {"trade": trade["id"]})
            window.release()
            probe_s = time.monotonic() + LATE_PROBE_DELAY_S
            while has_probe and not self._is_stopping and time.monotonic() < probe_s:
                await asyncio.sleep(0.5)
            if has_probe:
                await call_keyed(buyer, "probe_contract", {"trade": trade["id"]})

        async with asyncio.TaskGroup() as group:
            while not self._is_stopping:
                await window.acquire()
                buyer, arguments = self._choose_trade(generator)
                delay_s = arguments["terms"]["deadline_ms"] / 1000 * generator.triangular(0, 1.3, 0.95)
                group.create_task(run_trade(buyer, arguments, delay_s, generator.random() < 0.3))
                await asyncio.sleep(generator.expovariate(1 / interval_s))

    async def _run_http_session_traders(self) -> None:
        _, response = await self.http.send_until_answered("sessions", {}, "traders", timeout_s=5)
        session, roots = f"sessions/{response['session']}", {}
        for name in self.shards:
            roots[name] = (await self.http.send_expecting_success(f"{session}/import/{name}"))["result"]["$ref"]

        async def call_keyed(component: str, method: str, arguments: dict) -> dict:
            operation = self.begin_operation("keyed-http-session", component, method, arguments)
            path = f"{session}/references/{roots[component]}/call/{method}"
            _, response = await self.http.send_until_answered(path, operation["arguments"], operation["id"])
            self.finish_operation(operation, "answered", response)
            operation["repeatable_path"] = path
            return operation

        await self._run_traders("keyed-http-session", call_keyed, interval_s=0.15)

    async def _run_python_session_traders(self) -> None:
        """Sends each call twice, and opens its session again by the key for the repetition."""
        client, threads = self._python_client, asyncio.Semaphore(8)
        assert client

        def import_roots() -> dict[str, Any]:
            session = client.open_session(key="traders", takes_over=False)
            return {name: session.import_name(name) for name in self.shards}

        first_roots, second_roots = [await asyncio.to_thread(import_roots) for _ in range(2)]

        async def send_call(roots: dict[str, Any], operation: dict) -> dict:
            call = roots[operation["component"]].call_with_key
            async with threads:
                pending = asyncio.to_thread(call, operation["id"], operation["method"], **operation["arguments"])
                return await convert_response(pending)

        async def call_keyed(component: str, method: str, arguments: dict) -> dict:
            operation = self.begin_operation("keyed-python", component, method, arguments)
            self.finish_operation(operation, "answered", await send_call(first_roots, operation))
            self.repeats.append({"id": operation["id"], "response": await send_call(second_roots, operation)})
            return operation

        await self._run_traders("keyed-python", call_keyed, interval_s=0.15)

    async def _run_pool_client(self) -> None:
        """Pipelines calls through sessions that follow the escrows' moves."""
        generator = random.Random(f"{self.seed}/pool")
        assert self._python_client
        pool = SessionPool(self._python_client)
        roots = {name: await asyncio.to_thread(pool.follow_name, name) for name in self.shards}

        async def record_response(operation: dict, pending: Awaitable) -> None:
            self.finish_operation(operation, "answered", await convert_response(pending))

        async with asyncio.TaskGroup() as group:
            while not self._is_stopping:
                component = generator.choice(list(roots))
                for method, arguments in generator.choices(
                    [("append_note", {}), ("fail_delivery", {"must_trap": False})], [5, 1], k=3
                ):
                    operation = self.begin_operation("session-pool", component, method, arguments)
                    pending = roots[component].start_call(method, **operation["arguments"])
                    group.create_task(record_response(operation, pending))
                await asyncio.sleep(0.15)

    async def _run_causal_client(self) -> None:
        """Sends each call at once after the previous one's response, so that it carries causes between shards."""
        generator = random.Random(f"{self.seed}/causes")
        while not self._is_stopping:
            await self.call_keyed("keyed-causes", generator.choice(list(self.shards)), "append_note", {})

    async def _query_until_answered(self, *arguments: object) -> Any:
        while (result := await self.cluster.run_command(*arguments, "--json")).exit_code != 0:
            await asyncio.sleep(0.3)
        return result.parse_json()

    async def _list_escrow_versions(self) -> dict[str, int]:
        summaries = await self._query_until_answered("list", "--label=role=escrow")
        return {summary["name"]: self.module_versions[summary["module"]] for summary in summaries}

    async def _run_rollout(self, step: dict, *arguments: object) -> None:
        """Runs `vatwork rollout`, and waits until the rollouts that it has created have ended."""
        known_count = len(await self._query_until_answered("rollout", "list"))
        step.update(start_s=time.monotonic(), end_s=None)
        self.rollouts.append(step)
        result = await self.cluster.run_command("rollout", *arguments)
        while True:
            reports = (await self._query_until_answered("rollout", "list"))[known_count:]
            if not (active := [report for report in reports if report["state"] not in ENDED_ROLLOUT_STATES]):
                break
            if "halted" in active[0]["state"]:
                await self.cluster.run_command("rollout", "abort", active[0]["id"])
            await asyncio.sleep(0.3)
        if "versions_before" in step:
            step["versions_after"] = await self._list_escrow_versions()
        step.update(end_s=time.monotonic(), exit_code=result.exit_code, error=result.stderr[-600:], reports=reports)

    async def _run_escrow_rollout(self, kind: str, generator: random.Random) -> None:
        versions = await self._list_escrow_versions()
        step: dict = {"id": f"rollout{next(self._counter)}", "kind": kind, "versions_before": versions}
        arguments = json.dumps({"id": step["id"]})
        if kind == "rollback":
            previous = [entry for entry in self.rollouts if entry["kind"] == "release"][-1]
            if previous.get("reports"):
                step["expected_versions"] = previous["versions_before"]
                await self._run_rollout(step, "rollback", previous["reports"][0]["id"], arguments)
            return
        step["version"] = DEFECTIVE_VERSION if kind == "defective" else 3 - min(versions.values())
        flags = [f"--stages={CANARY_COUNT},50%,100%", "--soak=1s", "--rollback-on-halt", "--max-slowdown=1000"]
        flags.append(f"--concurrency={generator.choice([1, 16])}")
        module = self.module_directory / f"escrow_v{step['version']}.wasm"
        await self._run_rollout(step, "start", module, arguments, "--label=role=escrow", *flags)

    async def _run_contract_rollout(self) -> None:
        module_hash = (await self._query_until_answered("tag", "list"))["contract"]
        version = 3 - self.module_versions[module_hash]
        step = {"id": f"rollout{next(self._counter)}", "kind": "contracts", "version": version}
        module = self.module_directory / f"contract_v{version}.wasm"
        await self._run_rollout(step, "start", module, "--tag=contract", "--stages=10%,100%", "--soak=0s")

    async def _run_rollouts(self) -> None:
        generator = random.Random(f"{self.seed}/rollouts")
        for kind in itertools.cycle(ROLLOUT_KINDS):
            if self._is_stopping:
                return
            await (self._run_contract_rollout() if kind == "contracts" else self._run_escrow_rollout(kind, generator))
            await asyncio.sleep(generator.uniform(0.2, 1))

    async def resume_rollouts(self) -> int:
        """Returns the number of rollouts that a restore or a forced recovery had interrupted."""
        reports = await self._query_until_answered("rollout", "list")
        interrupted = [report["id"] for report in reports if report["state"] == "interrupted"]
        for identifier in interrupted:
            await self.cluster.run_command("rollout", "resume", identifier)
        return len(interrupted)

    async def repeat_operation(self, operation: dict) -> None:
        """Sends an operation of a `/components` path again with its key, and records the response."""
        path = f"components/{operation['component']}/call/{operation['method']}"
        _, response = await self.http.send_until_answered(path, operation["arguments"], operation["id"])
        if operation["status"] == "unknown":
            self.finish_operation(operation, "answered", response)
        else:
            self.repeats.append({"id": operation["id"], "response": response})

    async def collect_record(self) -> dict:
        """Waits until every trade has ended."""
        escrows = list(self.shards)
        while any([await self.http.call_method(name, "get_pending_count") for name in escrows]):
            await asyncio.sleep(0.5)
        return {
            "logs": await read_final_logs(self.http, escrows),
            "balances": {name: await self.http.call_method(name, "get_balance") for name in escrows},
            **{field: getattr(self, field) for field in ("operations", "upgrades", "repeats", "rollouts")},
            "unix_offset_s": self.unix_offset_s,
            "module_versions": self.module_versions,
        }
