# test: manual
"""Rotates and revokes tokens under faults while HTTP, Python, Rust and command-line requests are pending.

Checks each answer against the component's log of deliveries, and the audit log against each operator's requests.
Usage: random_token_rotation.py [SEED [DURATION_S]]. The control has no faults.
"""

import asyncio
import contextlib
import functools
import itertools
import json
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass

from support import (
    IS_CONTROL,
    build_fixture,
    build_token_driver,
    create_token,
    deploy_fixture,
    list_audit_records,
    read_log,
    run_scenario,
    start_cluster,
)
from vatwork import Client, errors

NUMBERS = [int(argument) for argument in sys.argv[1:] if argument.isdigit()]
SEED, DURATION_S = [*NUMBERS, *[1, 60][len(NUMBERS) :]]
METHOD = "record_and_defer_durably"
HANG_TIMEOUT_S = 80
generator = random.Random(SEED)


@dataclass
class Attempt:
    tag: str
    index: int | None = None
    error: str | None = None
    is_unknown: bool = False
    is_acknowledged: bool = False


@dataclass
class AuditedRequest:
    token: int
    text: str
    """Occurs in this request's record only."""
    has_effect: bool | None


class Workload:
    def __init__(self, cluster) -> None:
        self.cluster, self.deadline = cluster, time.monotonic() + DURATION_S
        self.tokens: dict[str, dict] = {}
        self.attempts: list[Attempt] = []
        self.audited_requests: list[AuditedRequest] = []
        self.audit_snapshots: list[list[dict]] = []
        self.violations: list[str] = []
        self.counter = itertools.count(1_000_000)

    def is_running(self) -> bool:
        return time.monotonic() < self.deadline

    async def send_request(self, token: dict, path: str, body=None, **options):
        node = generator.choice(self.cluster.nodes)
        status, response = await self.cluster.send_request(
            path, body, node=node, token=token["token"], timeout_s=HANG_TIMEOUT_S, **options
        )
        if status == 0 and "Timeout" in response["error"]["message"]:
            self.violations.append(f"path={path} at node={node} had no answer")
        if status != 200:
            await asyncio.sleep(0.05)
        return status, response

    async def record_call(self, token: dict, path: str, tag: str, key: str | None) -> Attempt:
        status, response = await self.send_request(token, path, {"tag": tag}, key=key)
        if status == 200:
            attempt = Attempt(tag, (response["result"] or {}).get("index"), is_acknowledged=True)
        else:
            error = response["error"]
            attempt = Attempt(tag, error=f"http {status} {error['kind']}", is_unknown=error["outcome_unknown"])
        self.attempts.append(attempt)
        return attempt

    async def run_sessionless_calls(self) -> None:
        while self.is_running():
            tag = f"http-{next(self.counter)}"
            key, verb = generator.choice([tag, None]), generator.choice(["call", "send"])
            path = f"components/bank/{verb}/{METHOD}"
            while (await self.record_call(self.tokens["application"], path, tag, key)).error and key:
                if generator.random() < 0.3:
                    break

    async def run_session_calls(self, session_key: str | None) -> None:
        """Repeats a request in its ended session before it tries a new one, as the manual says."""
        tag = f"session-{next(self.counter)}"
        while self.is_running():
            status, body = await self.send_request(self.tokens["application"], "sessions", key=session_key)
            if status != 200:
                continue
            session = f"sessions/{body['session']}"
            status, body = await self.send_request(self.tokens["application"], f"{session}/import/bank")
            while status == 200 and self.is_running():
                path = f"{session}/references/{body['result']['$ref']}/call/{METHOD}"
                attempt = await self.record_call(self.tokens["application"], path, tag, tag)
                if not attempt.error:
                    tag = f"session-{next(self.counter)}"
                elif "unknown_session" in attempt.error:
                    break

    def record_python_call(self, tag: str, get_result, wait_for_ack=None) -> Attempt:
        attempt = Attempt(tag)
        try:
            if wait_for_ack:
                wait_for_ack()
                attempt.is_acknowledged = True
            attempt.index = get_result()["index"]
        except errors.VatworkError as error:
            attempt.error, attempt.is_unknown = type(error).__name__, error.is_outcome_unknown
        self.attempts.append(attempt)
        return attempt

    def run_python_calls(self) -> None:
        key = f"python-key-{next(self.counter)}"
        while self.is_running():
            prefix, indexes = f"python-{next(self.counter)}", itertools.count()
            config = self.tokens["application"]["config"]
            with contextlib.suppress(errors.VatworkError), Client(config, timeout_s=HANG_TIMEOUT_S) as client:
                bank = client.open_session(key="python", shard=2).import_name("bank")
                while self.is_running():
                    tags = [f"{prefix}#{next(indexes)}" for _ in range(5)]
                    calls = [bank.start_call(METHOD, tag=tag) for tag in tags]
                    attempt = self.record_python_call(key, functools.partial(bank.call_with_key, key, METHOD, tag=key))
                    for tag, call in zip(tags, calls, strict=True):
                        self.record_python_call(tag, call.wait_for_result, call.wait_for_ack)
                    if attempt.error:
                        break
                    key = f"python-key-{next(self.counter)}"
            time.sleep(0.1)

    def run_rust_calls(self) -> None:
        while self.is_running():
            command = [build_token_driver(), self.tokens["application"]["config"], "load", f"rust-{next(self.counter)}"]
            try:
                result = subprocess.run(command, capture_output=True, text=True, timeout=HANG_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                self.violations.append("a Rust client outlived its token")
                continue
            self.attempts += [Attempt(**json.loads(line)) for line in result.stdout.splitlines()]
            if "panicked" in result.stderr:
                self.violations.append(result.stderr)

    async def revoke_token(self, token: dict) -> None:
        while (result := await self.cluster.run_command("token", "revoke", token["id"])).exit_code:
            await asyncio.sleep(0.2)
        for text in (f"create token={token['id']} ", f"revoke token={token['id']}"):
            self.audited_requests.append(AuditedRequest(self.tokens["first"]["id"], text, True))
        for _ in range(0 if "warning" in result.stderr else 8):
            status, _ = await self.send_request(token, "openapi.yaml/absent", method="GET")
            if status not in (0, 401, 503):
                self.violations.append(f"status={status} after every node confirmed the revocation")

    async def rotate_tokens(self, label: str, *grant: str) -> None:
        while self.is_running():
            await asyncio.sleep(generator.uniform(0.5, 4))
            previous, revokes_first = self.tokens[label], generator.random() < 0.4
            if revokes_first:
                await self.revoke_token(previous)
            while self.tokens[label] is previous:
                with contextlib.suppress(RuntimeError):
                    self.tokens[label] = await create_token(self.cluster, label, *grant, "--replaces", previous["id"])
            if not revokes_first:
                await asyncio.sleep(generator.choice([0, 0.5]))
                await self.revoke_token(previous)
        await self.revoke_token(self.tokens[label])

    async def run_admin_calls(self) -> None:
        """Each call to the `Admin` has its own `sequence`, which its record shows."""

        async def call_admin(token: dict, path: str) -> None:
            while self.is_running():
                sequence = next(self.counter)
                status, body = await self.send_request(token, path, {"sequence": sequence})
                has_effect = status in (200, 422) or (None if body["error"]["outcome_unknown"] else False)
                self.audited_requests.append(AuditedRequest(token["id"], f" sequence={sequence} ", has_effect))
                if status not in (0, 200, 422):
                    return
                await asyncio.sleep(0.02)

        while self.is_running():
            token = self.tokens["alice"]
            with contextlib.suppress(RuntimeError):
                arguments = ("probe", "echo", '{"value": {"$ref": "admin:bank"}}', "--session", "admin")
                admin = (await self.cluster.query_json("call", *arguments, "--config", token["config"]))["$ref"]
                for session in await self.cluster.query_json("session", "list", "--token", token["id"]):
                    if session["key"] == "cli admin":
                        path = f"sessions/{session['session']}/references/{admin}/call/discard_dead_letter"
                        await asyncio.gather(*(call_admin(token, path) for _ in range(4)))

    async def run_operator_commands(self) -> None:
        while self.is_running():
            name = f"escrow-{next(self.counter)}"
            for command in (
                ("deploy", name, build_fixture()),
                ("upgrade", name, build_fixture(), "--restart"),
                ("suspend", name),
                ("resume", name),
                ("terminate", name),
            ):
                token = self.tokens["alice"]
                result = await self.cluster.run_command(*command, "--json", "--config", token["config"])
                if result.exit_code:
                    break
                if command[0] == "deploy":
                    component, text = result.parse_json()["component"], f'bind name="{name}"'
                else:
                    text = f"{command[0]} component={component} "
                self.audited_requests.append(AuditedRequest(token["id"], text, True))
            await asyncio.sleep(0.2)

    async def read_audit_log(self) -> None:
        while self.is_running():
            after = self.audit_snapshots[-1][-1]["sequence"] if self.audit_snapshots else 0
            result = await self.cluster.run_command("audit", "--json", "--after", after)
            if records := [json.loads(line) for line in result.stdout.splitlines()]:
                self.audit_snapshots.append(records)
            await asyncio.sleep(0.1)

    async def inject_faults(self) -> None:
        cluster, fault_counts = self.cluster, Counter[str]()
        while self.is_running() and not IS_CONTROL:
            await asyncio.sleep(generator.uniform(1, 3))
            node = await cluster.get_leader(generator.randrange(3))
            fault = generator.choice(["kill", "kill", "stop", "pause", "partition", "one-way", "power cut"])
            fault_counts[fault] += 1
            links = [(other, node) for other in cluster.nodes if other != node]
            if fault == "pause":
                cluster.pause_node(node)
            elif fault in ("partition", "one-way"):
                cluster.block_directions(links + [link[::-1] for link in links if fault == "partition"])
            elif fault == "power cut":
                await asyncio.gather(*map(cluster.stop_node, cluster.nodes))
            else:
                await cluster.stop_node(node, signal.SIGKILL if fault == "kill" else signal.SIGTERM)
            await asyncio.sleep(generator.uniform(0.3, 5))
            cluster.block_directions([])
            cluster.resume_node(node)
            for node in set(cluster.nodes) - set(cluster.processes):
                cluster.start_node(node)
        print(f"{fault_counts=}")

    def check_deliveries(self, log: list[str]) -> None:
        self.violations += [f"tag={tag} ran {count} times" for tag, count in Counter(log).items() if count > 1]
        indexes, attempts_by_tag = {tag: index for index, tag in enumerate(log)}, defaultdict(list)
        for attempt in self.attempts:
            attempts_by_tag[attempt.tag].append(attempt)
            is_lost = attempt.is_acknowledged and attempt.tag not in indexes
            is_unexpected = re.search("onflict|nvalid|Timeout|Protocol", attempt.error or "")
            if is_lost or is_unexpected or attempt.index not in (None, indexes.get(attempt.tag)):
                self.violations.append(f"{attempt} has delivery_index={indexes.get(attempt.tag)}")
        for tag, attempts in attempts_by_tag.items():
            if tag in indexes and all(attempt.error and not attempt.is_unknown for attempt in attempts):
                self.violations.append(f"a refused call ran: {attempts}")
        last_numbers: dict[str, int] = {}
        for prefix, number in (tag.split("#") for tag in log if "#" in tag):
            if int(number) <= last_numbers.get(prefix, -1):
                self.violations.append(f"tag={prefix}#{number} is out of order")
            last_numbers[prefix] = int(number)
        outcomes = Counter(
            (re.sub(r"[({].{25,}", lambda m: m[0][:18], a.error or "ok"), a.is_unknown) for a in self.attempts
        )
        print(f"delivery_count={len(log)} {outcomes=}")

    def check_audit_log(self, records: list[dict]) -> None:
        if [record["sequence"] for record in records] != list(range(1, len(records) + 1)):
            self.violations.append("the audit log's sequence numbers have a gap")
        for record in itertools.chain(*self.audit_snapshots):
            if [record] != records[record["sequence"] - 1 : record["sequence"]]:
                self.violations.append(f"{record=} changed after it was read")
        self.violations += [f"{record=} has no label" for record in records if record["token_label"] in ("", "unknown")]
        for request in self.audited_requests:
            tokens = [record["token"] for record in records if request.text in record["action"]]
            counts = (0, 1) if request.has_effect is None else (int(request.has_effect),)
            if len(tokens) not in counts or set(tokens) - {request.token}:
                self.violations.append(f"{request} has records with {tokens=}")
        effects = Counter((request.text.split("=")[0], request.has_effect) for request in self.audited_requests)
        print(f"record_count={len(records)} {effects=}")


async def scenario():
    async with start_cluster(generator.choice([3, 5]), has_proxy=True) as cluster:
        await deploy_fixture(cluster, "bank", shard=2)
        await cluster.deploy_probe("probe", 1)
        workload = Workload(cluster)
        grants = {"application": ("--root", "bank"), "alice": ("--operator",)}
        [workload.tokens["first"]] = await cluster.query_json("token", "list")
        for label, grant in grants.items():
            workload.tokens[label] = await create_token(cluster, label, *grant)
        await asyncio.gather(
            workload.inject_faults(),
            workload.run_admin_calls(),
            workload.run_operator_commands(),
            workload.read_audit_log(),
            asyncio.to_thread(workload.run_python_calls),
            asyncio.to_thread(workload.run_rust_calls),
            *(workload.rotate_tokens(label, *grant) for label, grant in grants.items()),
            *(workload.run_sessionless_calls() for _ in range(16)),
            *(workload.run_session_calls(key) for key in (None, None, None, None, "first", "shared", "shared")),
        )
        assert await cluster.wait_until_healthy(60), cluster.list_crashes()
        await asyncio.sleep(5)
        workload.check_deliveries([tag for tag, _ in await read_log(cluster, "bank")])
        workload.check_audit_log(await list_audit_records(cluster))
        recount = await cluster.run_command("recount")
        workload.violations += [recount.stdout + recount.stderr] if recount.exit_code else []
        print(f"violation_count={len(workload.violations)}")
        return cluster.list_crashes() + workload.violations[:10]


build_fixture()
build_token_driver()
run_scenario(scenario, DURATION_S + 240)
