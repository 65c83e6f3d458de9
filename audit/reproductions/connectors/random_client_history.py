# test: manual
"""Records what Python, HTTP and command-line clients send and receive under upgrades and faults, and checks it.

Usage: random_client_history.py [SEED] [DURATION_S] [--control] [--corrupt-record]

Nodes are killed, stopped, paused and partitioned. `history_checker.py` reports each broken promise with the pattern of
use that broke it. `--control` leaves out the patterns behind earlier bugs, which `HAS_EDGE_CASES` guards, and keeps
the faults. `--corrupt-record` damages the record, and passes only if the checker reports each kind of damage.
"""

import asyncio
import contextlib
import dataclasses
import itertools
import json
import random
import signal
import sys
import time
from collections import Counter, deque

from history_checker import History, Operation, Outcome, check_history
from support import IS_CONTROL, build_fixture, deploy_fixture, read_log, run_scenario, start_cluster
from vatwork import Client, errors

NUMBERS = [int(argument) for argument in sys.argv[1:] if argument.isdigit()]
SEED, DURATION_S = NUMBERS + [1, 40][len(NUMBERS) :]
HAS_EDGE_CASES = not IS_CONTROL
SHORT_TIMEOUT_S = 2
# A key deadline is early by up to a tenth of the retention plus 0.1 s, and is cached for a fifth of the retention.
MIN_REFUSAL_DELAY_S = 0.7 * SHORT_TIMEOUT_S - 0.1
NAMES = ["ledger-1", "ledger-2"]
METHODS = ["record"] * 6 + ["record_and_fail", "record_and_trap", "record_and_defer", "record_and_defer_durably"]
PYTHON_KINDS = {"FailedError": "failed", "TrappedError": "trapped", "OverloadedError": "overloaded"}


def convert_result(result) -> Outcome:
    if result is None:
        return Outcome("saved")
    return Outcome("result", (result["index"], result["incarnation"], result["label"]))


def convert_json_error(error: dict) -> Outcome:
    upgrade = error.get("upgrade")
    marker = (upgrade["component_id"], upgrade["incarnation"]) if upgrade else None
    return Outcome(error["kind"], is_unknown=error["outcome_unknown"], marker=marker)


def convert_response(status: int, response: dict) -> Outcome:
    return convert_result(response["result"]) if status == 200 else convert_json_error(response["error"])


def wait_for_python_outcome(wait_for_result) -> Outcome:
    try:
        return convert_result(wait_for_result())
    except errors.UpgradedError as error:
        marker = (error.component.identify(), error.incarnation)
        return Outcome("upgraded", is_unknown=error.is_outcome_unknown, marker=marker)
    except errors.VatworkError as error:
        kind = type(error).__name__
        return Outcome(PYTHON_KINDS.get(kind, kind), is_unknown=error.is_outcome_unknown)


class Workload:
    def __init__(self, cluster, components: dict[str, str]) -> None:
        self.cluster, self.components, self.history = cluster, components, History()
        self.end_time = time.monotonic() + DURATION_S
        self.numbers = itertools.count()

    def is_running(self) -> bool:
        return time.monotonic() < self.end_time

    def start_operation(self, name: str, method: str, pattern: str, **fields) -> Operation:
        tag = f"t{next(self.numbers)}"
        operation = Operation(tag, self.components[name], method, pattern, time.monotonic(), **fields)
        self.history.operations.append(operation)
        return operation

    def record_outcome(self, operation: Operation, outcome: Outcome) -> bool:
        """Returns whether `outcome` is final."""
        operation.outcomes.append(outcome)
        if outcome.is_final:
            operation.end_s = min(operation.end_s, time.monotonic())
        return outcome.is_final

    async def send_until_answered(self, path: str, body=None, **options) -> tuple[int, dict]:
        """Repeats the request under one key, at random nodes."""
        options.setdefault("key", f"setup-{next(self.numbers)}")
        while True:
            node = random.choice(self.cluster.nodes)
            status, response = await self.cluster.send_request(path, body, node=node, timeout_s=2, **options)
            if status not in (0, 429, 503):
                return status, response
            await asyncio.sleep(0.05)

    async def get_result(self, path: str, body=None, **options):
        status, response = await self.send_until_answered(path, body, **options)
        if status != 200:
            raise RuntimeError(f"path={path} returned status={status}: {response}")
        return response.get("result", response)

    async def open_http_session(self, generator, name: str, **parameters) -> tuple[str, str]:
        """Returns the paths of the session and of its reference to the root of `name`."""
        opened = await self.get_result("sessions", {"component": generator.choice(NAMES), **parameters})
        session = f"sessions/{opened['session']}"
        return session, f"{session}/references/{(await self.get_result(f'{session}/import/{name}'))['$ref']}"

    async def run_http_client(self, generator: random.Random) -> None:
        name = generator.choice(NAMES)
        session, root = await self.open_http_session(generator, name)
        chain_id = next(self.numbers)
        promise = (await self.get_result(f"{root}/call/create_chain", {"id": chain_id, "length": 3}))["promise"]
        await self.get_result(f"{root}/call/resolve_chain", {"id": chain_id})
        while self.is_running():
            label, choice = None, generator.random()
            if choice < 0.5:
                pattern, scope, target = "http", f"components/{name}", f"components/{name}"
            elif choice < 0.6:
                label = f"child-{next(self.numbers)}"
                child = (await self.get_result(f"{root}/call/create_child", {"label": label}))["$ref"]
                self.history.names.append(("http", session, child, label))
                pattern, scope, target = "http child", session, f"{session}/references/{child}"
            elif choice < 0.7 and HAS_EDGE_CASES:
                pattern, scope, target = "http resolved promise", session, f"{session}/references/{promise['$ref']}"
            else:
                pattern, scope, target = "http session", session, root
            await self.perform_http_operation(generator, name, pattern, scope, target, label)
            if label:
                await self.get_result(target, method="DELETE")

    async def perform_http_operation(self, generator, name, pattern, scope, target, label=None) -> Operation:
        verb = generator.choice(["call", "call", "send"])
        method = "record" if label or verb == "send" else generator.choice(METHODS)
        operation = self.start_operation(name, method, pattern, label=label, is_sequential=True)
        arguments = {"tag": operation.tag, "padding": "x" * (300_000 if generator.random() < 0.01 else 1)}
        path, key = f"{target}/{verb}/{method}", generator.choice([None, operation.tag])
        is_short, min_expiry_s = pattern == "http short session", operation.start_s + SHORT_TIMEOUT_S
        while True:
            # The shortest timeouts drop the connection while the request is in progress.
            timeout_s = generator.choice([0.002, 0.01, 1, 1, 1, 6])
            node = generator.choice(self.cluster.nodes)
            if is_short and time.monotonic() > min_expiry_s:
                min_expiry_s = time.monotonic() + SHORT_TIMEOUT_S
                operation.late_attempt_count += 1
            min_refusal_s = time.monotonic() + MIN_REFUSAL_DELAY_S
            response = await self.cluster.send_request(path, arguments, key=key, node=node, timeout_s=timeout_s)
            outcome = convert_response(*response)
            is_delayed = time.monotonic() > min(min_refusal_s, operation.start_s + SHORT_TIMEOUT_S)
            if is_short and is_delayed and outcome == Outcome("no_stored_result", is_unknown=True):
                outcome = Outcome("key_expired", is_unknown=True)
            is_final = self.record_outcome(operation, outcome)
            if is_final or not key or response[0] == 404:
                break
            await asyncio.sleep(0.02)
        if key and is_final and generator.random() < 0.3 and pattern != "http short session":
            repetition = await self.send_until_answered(path, dict(reversed(arguments.items())), key=key)
            self.record_outcome(operation, convert_response(*repetition))
            fetch = await self.send_until_answered(f"{scope}/results/{key}", method="GET", key=None)
            self.record_outcome(operation, convert_response(*fetch))
            _, response = await self.send_until_answered(path, {"tag": f"conflict-{key}"}, key=key)
            is_conflict = response.get("error", {}).get("kind") == "conflict"
            self.history.assertions.append(("conflict for other arguments", pattern, is_conflict, str(response)))
        await asyncio.sleep(0 if is_final else 0.02)
        return operation

    async def run_short_http_sessions(self, generator: random.Random) -> None:
        """Uses a session whose idle timeout is shorter than the longest faults."""
        while self.is_running():
            name = generator.choice(NAMES)
            with contextlib.suppress(RuntimeError):
                session, root = await self.open_http_session(generator, name, idle_timeout_s=SHORT_TIMEOUT_S)
                for _ in range(20):
                    arguments = (generator, name, "http short session", session, root)
                    await asyncio.gather(*(self.perform_http_operation(*arguments) for _ in range(3)))
                    if not self.is_running():
                        break

    def run_python_session(self, generator: random.Random, index: int) -> None:
        with Client(self.cluster.create_client_config(), timeout_s=120) as client:
            session = client.open_session(shard=1 + index % 2, sheds_load=index >= 2)
            roots = {name: session.import_name(name) for name in NAMES}
            monitors, pendings, sender = [root.monitor() for root in roots.values()], deque(), f"python-{index}"

            def start_call(name, reference, method, pattern, label=None) -> None:
                operation = self.start_operation(name, method, pattern, label=label, sender=sender)
                try:
                    pendings.append((operation, reference.start_call(method, tag=operation.tag)))
                except errors.OverloadedError as error:
                    self.record_outcome(operation, Outcome("overloaded", is_unknown=error.is_outcome_unknown))

            def finish_calls(remaining_count: int) -> None:
                while len(pendings) > remaining_count:
                    operation, pending = pendings.popleft()
                    self.record_outcome(operation, wait_for_python_outcome(pending.wait_for_result))

            while self.is_running():
                name, choice = generator.choice(NAMES), generator.random()
                root = roots[name]
                if choice < 0.1:
                    operation = self.start_operation(name, "record", "python send", sender=sender)
                    outcome = wait_for_python_outcome(lambda: root.send("record", tag=operation.tag))
                    self.record_outcome(operation, outcome)
                elif choice < 0.2 and index < 2:
                    label = f"child-{next(self.numbers)}"
                    child = root.call("create_child", label=label)
                    self.history.names.append(("python", sender, repr(child), label))
                    for _ in range(5):
                        start_call(name, child, "record", "python child", label)
                    session.release_references(child)
                elif choice < 0.23 and index < 2:
                    chain_id = next(self.numbers)
                    promise = root.call("create_chain", id=chain_id, length=1)["promise"]
                    count = 300 if HAS_EDGE_CASES and generator.random() < 0.5 else 10
                    for _ in range(count):
                        start_call(name, promise, "record", f"python pipeline of {count}")
                    root.start_call("resolve_chain", id=chain_id)
                    promise.watch().wait_for_result()
                else:
                    for _ in range(10):
                        start_call(name, root, generator.choice(METHODS), "python")
                finish_calls(500)
                time.sleep(0.04)
            finish_calls(0)
            for monitor in monitors:
                try:
                    observation = repr(monitor.wait_for_result(0.1))
                except errors.ResultTimeoutError:
                    observation = ""
                self.history.assertions.append(("no proof without termination", "python", not observation, observation))

    def run_python_restarts(self, generator: random.Random) -> None:
        """Repeats each keyed call from a new client, as a restarted application does."""
        patterns = ["python keyed"] + [
            "python key after release",
            "python key after close",
            "python key with Counter",
        ] * HAS_EDGE_CASES
        while self.is_running():
            name, pattern = generator.choice(NAMES), generator.choice(patterns)
            operation = self.start_operation(name, generator.choice(METHODS), pattern)
            for order in ("ab", "ba"):
                padding = Counter(order) if "Counter" in pattern else dict.fromkeys(order, 1)
                with Client(self.cluster.create_client_config(), timeout_s=120) as client:
                    session = client.open_session(key=pattern, idle_timeout_s=3600, sheds_load=False)
                    root, tag = session.import_name(name), operation.tag
                    outcome = wait_for_python_outcome(
                        lambda: root.call_with_key(tag, operation.method, tag=tag, padding=padding)
                    )
                    self.record_outcome(operation, outcome)
                    if "release" in pattern:
                        session.release_references(root)
                    if "close" in pattern:
                        session.__exit__(RuntimeError, RuntimeError(), None)

    async def run_call_command(self, target: str, method: str, arguments: dict, *flags, timeout_s=120.0):
        """Returns the printed JSON. A command that exceeds `timeout_s` is killed."""
        command = self.cluster.run_command("call", target, method, json.dumps(arguments), "--json", *flags)
        try:
            return json.loads((await asyncio.wait_for(command, timeout_s)).stdout)
        except TimeoutError:
            return {"error": {"kind": "transport", "outcome_unknown": True}}

    async def run_command_line_client(self, generator: random.Random, session: str) -> None:
        while self.is_running():
            name, label, flags, pattern = generator.choice(NAMES), None, [], "command line"
            target = name
            if generator.random() < 0.3:
                label, flags, pattern = f"child-{next(self.numbers)}", ["--session", session], "command line child"
                if HAS_EDGE_CASES and generator.random() < 0.5:
                    await self.close_named_session(session)
                if not (
                    target := (await self.run_call_command(name, "create_child", {"label": label}, *flags)).get("$ref")
                ):
                    continue
                self.history.names.append((pattern, session, target, label))
            is_one_way, is_keyed = generator.random() < 0.3, generator.random() < 0.5
            method = "record" if label or is_one_way else generator.choice(METHODS)
            operation = self.start_operation(name, method, pattern, label=label, is_sequential=True)
            flags += ["--one-way"] * is_one_way + ["--idempotency-key", operation.tag] * is_keyed
            for timeout_s in [generator.choice([0.03, 0.08, 120])] + [120, 120] * is_keyed:
                result = await self.run_call_command(
                    target, method, {"tag": operation.tag}, *flags, timeout_s=timeout_s
                )
                is_error = result is not None and "error" in result
                self.record_outcome(
                    operation, convert_json_error(result["error"]) if is_error else convert_result(result)
                )

    async def close_named_session(self, name: str) -> None:
        for entry in await self.cluster.query_json("session", "list"):
            if f"cli {name}" in entry.values():
                await self.cluster.run_command("session", "close", entry["session"], "--discard-keys")

    async def run_upgrades(self, generator: random.Random) -> None:
        incarnations = dict.fromkeys(NAMES, 1)
        while self.is_running():
            name = generator.choice(NAMES)
            flags = ["--expected-incarnation", incarnations[name]]
            result = await self.cluster.run_command("upgrade", name, build_fixture(), "--restart", *flags)
            self.history.assertions.append(("successful upgrade", "upgrade", result.exit_code == 0, result.stderr))
            if result.exit_code == 0:
                incarnations[name] += 1
                self.history.upgrades.append((self.components[name], incarnations[name], time.monotonic()))
            await asyncio.sleep(generator.uniform(0, 1))

    async def run_deployments(self, generator: random.Random) -> None:
        """Moves one name between components. Each of them terminates in a keyed call, which is repeated."""
        path, previous = "components/contract/call", None
        while self.is_running():
            component = await deploy_fixture(self.cluster, "contract", shard=generator.choice([1, 2]))
            if previous:
                response = await self.send_until_answered(f"{path}/record", {"tag": "x"}, key=f"{previous}-0")
                held = response[0] == 409 and response[1]["error"]["kind"] == "key_of_predecessor"
                self.history.assertions.append(("refusal of a predecessor's key", "http", held, str(response)))
            previous = component
            for index in range(3):
                response = await self.send_until_answered(f"{path}/record", {"tag": "x"}, key=f"{component}-{index}")
                held = convert_response(*response) == Outcome("result", (index, 1, None))
                self.history.assertions.append(("delivery to the name's new component", "http", held, str(response)))
            for _ in range(3):
                response = await self.send_until_answered(f"{path}/record_and_exit", {"tag": "x"}, key=component)
                held = convert_response(*response) == Outcome("result", (3, 1, None))
                self.history.assertions.append(("stored outcome after termination", "http", held, str(response)))
            response = await self.send_until_answered(f"{path}/record", {"tag": "x"})
            self.history.assertions.append(("status 410 after termination", "http", response[0] == 410, str(response)))

    async def inject_faults(self, generator: random.Random) -> Counter:
        cluster, counts = self.cluster, Counter()
        await asyncio.sleep(3)
        while self.is_running():
            fault = generator.choice(["kill", "terminate", "pause", "isolate", "one_way", "one_link"])
            node = generator.choice([await cluster.get_leader(generator.randrange(3)), generator.choice(cluster.nodes)])
            others = [other for other in cluster.nodes if other != node]
            counts[fault] += 1
            if fault in ("kill", "terminate"):
                await cluster.stop_node(node, signal.SIGKILL if fault == "kill" else signal.SIGTERM)
            elif fault == "pause":
                cluster.pause_node(node)
            else:
                outgoing = [(node, other) for other in (others[:1] if fault == "one_link" else others)]
                incoming = [(other, node) for _, other in outgoing]
                cluster.block_directions(
                    generator.choice([outgoing, incoming]) if fault == "one_way" else outgoing + incoming
                )
            await asyncio.sleep(generator.uniform(0.3, 5))
            if fault in ("kill", "terminate"):
                cluster.start_node(node)
            cluster.resume_node(node)
            cluster.block_directions([])
            await cluster.wait_until_healthy(30)
            await asyncio.sleep(generator.uniform(0, 2))
        return counts


def list_missed_corruptions(history: History, logs: dict, incarnations: dict) -> list[str]:
    log = next(iter(logs.values()))
    operations = {operation.tag: operation for operation in history.operations}
    calls = [
        entry for entry in log if operations[entry[0]].pattern == "python" and operations[entry[0]].outcomes[0].receipt
    ]
    requests = [entry for entry in log if operations[entry[0]].pattern == "http" and operations[entry[0]].end_s < 1e18]
    log.append(calls[0])
    log.remove(calls[1])
    operations[calls[2][0]].outcomes = [Outcome("overloaded")]
    operations[calls[3][0]].outcomes.append(Outcome("upgraded", is_unknown=True, marker=("c1.1.1", 1)))
    operations[calls[4][0]].label = "other"
    for entry in (calls[5], requests[0]):
        log.remove(entry)
        log.append(entry)
    history.names.append((*history.names[0][:3], "other"))
    history.operations.append(dataclasses.replace(operations[calls[6][0]], method="record_and_fail"))
    history.upgrades.pop()
    report = "\n".join(check_history(history, logs, incarnations))
    promises = [
        "exactly once",
        "no loss",
        "no effect of",
        "one outcome",
        "the marker",
        "addressed object",
        "own delivery",
    ]
    promises += [
        "per-sender order",
        "order of answered",
        "current version",
        "no reuse",
        "rollback of",
        "one incarnation",
    ]
    return [f"the checker missed promise={promise!r}" for promise in promises if promise not in report]


async def scenario():
    async with start_cluster(has_proxy=True) as cluster:
        components = {name: await deploy_fixture(cluster, name, shard=shard) for shard, name in enumerate(NAMES, 1)}
        workload = Workload(cluster, components)
        generators = (random.Random(f"{SEED} {index}") for index in itertools.count())
        fault_counts, *_ = await asyncio.gather(
            workload.inject_faults(next(generators)),
            workload.run_upgrades(next(generators)),
            workload.run_deployments(next(generators)),
            asyncio.to_thread(workload.run_python_restarts, next(generators)),
            *(asyncio.to_thread(workload.run_python_session, next(generators), index) for index in range(3)),
            *(workload.run_command_line_client(next(generators), f"desk-{index}") for index in range(2)),
            *(workload.run_http_client(next(generators)) for _ in range(8)),
            *(workload.run_short_http_sessions(next(generators)) for _ in range(HAS_EDGE_CASES)),
        )
        await asyncio.sleep(3)
        history, logs, incarnations = workload.history, {}, {}
        for name, component in components.items():
            logs[component] = await read_log(cluster, name)
            summary = (await cluster.query_json("inspect", name))["summary"]
            incarnations[component] = summary["incarnation"]
            history.assertions.append(("no dead letters", "log", summary["dead_letter_count"] == 0, str(summary)))
        recount = await cluster.run_command("recount")
        history.assertions.append(("correct reference counts", "recount", recount.exit_code == 0, recount.stderr))
        print(f"seed={SEED} operation_count={len(history.operations)} upgrade_count={len(history.upgrades)}")
        print("faults:", dict(fault_counts))
        print("patterns:", dict(Counter(operation.pattern for operation in history.operations)))
        print(
            "outcomes:",
            dict(Counter(outcome.kind for operation in history.operations for outcome in operation.outcomes)),
        )
        print(
            "assertions:",
            dict(Counter(assertion[0] for assertion in history.assertions)),
            f"name_count={len(history.names)}",
        )
        if "--corrupt-record" in sys.argv:
            return list_missed_corruptions(history, logs, incarnations)
        violations = check_history(history, logs, incarnations)
        print(*violations, sep="\n")
        return [violation.partition(" first=")[0] for violation in violations] + cluster.list_crashes()


build_fixture()
run_scenario(scenario, DURATION_S + 300)
