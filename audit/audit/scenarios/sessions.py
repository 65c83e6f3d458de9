"""Fencing of a session's previous process, and what a failed call says about its effect."""

import asyncio
import contextlib
import itertools
import json
import signal
import sys
from asyncio.subprocess import PIPE, Process
from collections import Counter
from collections.abc import Iterator

from vatwork import Client, Reference, errors

from audit import faults
from audit.context import RECOVERY_TIMEOUT_S, Context, register_scenario
from audit.workload import read_final_logs

# Opens the keyed session, and keeps 16 numbered calls in flight. Prints each answered ID, and then its first error.
APPLICATION_SOURCE = """
import collections, itertools, math, os, sys, time
from vatwork import Client, errors
calls = collections.deque()
client = None
while not client:
    try:
        client = Client(sys.argv[1], timeout_s=240)
    except errors.UnreachableError:
        time.sleep(0.1)
try:
    root = client.open_session(key="payments", shard=1).import_name(sys.argv[2])
    for index in itertools.count():
        identifier = f"{sys.argv[3]}/{index}"
        calls.append((identifier, root.start_call("append_operation", id=identifier)))
        if len(calls) == 16:
            identifier, pending = calls.popleft()
            pending.wait_for_result(math.inf)
            print(identifier, flush=True)
            time.sleep(0.01)
except errors.VatworkError as error:
    print(type(error).__name__, flush=True)
os._exit(0)
"""


def check_takeovers(delivered_ids: list[str], outputs: list[list[str]]) -> Iterator[str]:
    """`outputs` has the lines of each process, in the order in which they opened the session."""
    calls = [tuple(map(int, identifier.split("/"))) for identifier in delivered_ids]
    counts = Counter(process_index for process_index, _ in calls)
    expected_calls = [
        (process_index, index) for process_index in sorted(counts) for index in range(counts[process_index])
    ]
    for call, expected_call in zip(calls, expected_calls, strict=True):
        if call != expected_call:
            yield f"fencing: expected (process, index)={expected_call}, but {call} was delivered"
            break
    for process_index, lines in enumerate(outputs):
        if lines[-1:] != ["SessionFencedError"]:
            yield f"fencing: process={process_index} ended with {lines[-1:]}"
        if lost_ids := set(lines[:-1]) - set(delivered_ids):
            yield f"loss: process={process_index} got results for {sorted(lost_ids)[:5]}, which were not delivered"


async def check_zombies(context: Context, component: str, fault_kinds: tuple[str, ...]) -> None:
    cluster = context.cluster
    processes: list[Process] = []
    outputs: list[list[str]] = []

    async def start_application() -> None:
        arguments = (cluster.config_path, component, str(len(processes)))
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-c", APPLICATION_SOURCE, *arguments, stdout=PIPE
        )
        processes.append(process)
        assert process.stdout
        outputs.append([(await process.stdout.readline()).decode().strip()])
        if outputs[-1] != [f"{arguments[-1]}/0"]:
            raise RuntimeError(f"the first call of application={arguments[-1]} ended with {outputs[-1]}")

    async def wait_for_exit(index: int) -> None:
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            outputs[index] += (await processes[index].communicate())[0].decode().split()

    try:
        await start_application()
        for index, kind in enumerate(fault_kinds):
            # The first fault leaves calls in the zombie's buffers. After the second, the fence must be durable.
            fault = asyncio.create_task(faults.fail_leader(context, 1, kind))
            await asyncio.sleep(context.generator.uniform(0, 0.4))
            context.record_fault(f"SIGSTOP of application={index}")
            processes[index].send_signal(signal.SIGSTOP)
            await asyncio.gather(fault, start_application())
            await context.require_recovery("a takeover")
            await faults.fail_leader(context, 1, "kill-all" if index % 2 else "kill")
            processes[index].send_signal(signal.SIGCONT)
            await wait_for_exit(index)
            await context.require_recovery("the return of a zombie")
        with await asyncio.to_thread(Client, cluster.config_path) as client:
            await asyncio.to_thread(client.open_session, key="payments", shard=1)
            await wait_for_exit(len(processes) - 1)
    finally:
        for process in processes:
            if process.returncode is None:
                process.kill()
                await process.wait()
    log = (await read_final_logs(context.workload.http, [component]))[component]
    delivered_ids = [entry[1] for entry in log if entry[0] == "operation"]
    context.save_record({"delivered_ids": delivered_ids, "outputs": outputs}, "takeovers")
    context.record_violations(list(check_takeovers(delivered_ids, outputs)))
    context.evidence["operations"] += len(delivered_ids)
    late_id = f"0/{sum(identifier.startswith('0/') for identifier in delivered_ids)}"
    context.require_detection("late call of a zombie", check_takeovers([*delivered_ids, late_id], outputs), "fencing")


@register_scenario("clients")
async def run_zombie_process(context: Context) -> None:
    """A stopped application continues after its successor has taken the session and the leader has failed."""
    await context.set_up(3, shard_count=1)
    await check_zombies(context, "recorder-1", ("pause", "kill"))


@register_scenario("safety")
async def run_zombie_process_under_load(context: Context) -> None:
    """The same for eight takeovers, with the target in another shard, beside the recorders' load."""
    await context.set_up(3, shard_count=3)
    module = context.module_directory / "recorder_v1.wasm"
    await context.cluster.query_json("deploy", "ledger", module, json.dumps({"name": "ledger"}), "--shard", 2)
    context.workload.start_clients()
    await check_zombies(context, "ledger", ("pause", "kill", "terminate", "kill-all") * 2)
    await context.finish_and_check()


def check_definite_failures(calls: list[dict], delivered_counts: Counter[str]) -> Iterator[str]:
    """`outcome_unknown` is absent from a call that succeeded, and true for one without a response."""
    for call in calls:
        count = delivered_counts[call["id"]]
        if count > 1:
            yield f"duplicate: {call} ran {count} times"
        elif count and call.get("outcome_unknown") is False:
            yield f"outcome: {call} took effect"
        elif not count and "outcome_unknown" not in call:
            yield f"loss: {call} succeeded, but did not run"


class UnkeyedCallers:
    """Calls `defer_answer` through each interface, once for each ID. The effect precedes the result by `delay_ms`."""

    def __init__(self, context: Context) -> None:
        self.context, self.calls, self.is_stopping = context, list[dict](), False
        self._counter = itertools.count()

    def _begin_call(self, interface: str) -> tuple[dict, str, dict]:
        generator = self.context.generator
        call = {"id": f"call{next(self._counter)}", "interface": interface, "kind": "none", "outcome_unknown": True}
        self.calls.append(call)
        arguments = {"id": call["id"], "is_durable": generator.random() < 0.3, "delay_ms": generator.choice([0, 400])}
        return call, generator.choice(list(self.context.workload.shards)), arguments

    @staticmethod
    def _finish_call(call: dict, error: dict | None) -> None:
        if error:
            call.update(
                kind=error["kind"], message=error["message"], outcome_unknown=error.get("outcome_unknown", True)
            )
        else:
            call["kind"] = "result"
            del call["outcome_unknown"]

    async def call_by_http(self) -> None:
        while not self.is_stopping:
            call, component, arguments = self._begin_call("http")
            path = f"components/{component}/call/defer_answer"
            self._finish_call(
                call, (await self.context.workload.http.send_once(path, arguments, None, 5))[1].get("error")
            )
            await asyncio.sleep(0.02)

    async def call_in_http_sessions(self) -> None:
        """Makes tail calls, so that the effect is in a third shard. Opens another session when one has ended."""
        http, names = self.context.workload.http, list(self.context.workload.shards)
        while not self.is_stopping:
            session = "sessions/" + (await http.send_until_answered("sessions", {}, timeout_s=5))[1]["session"]
            imports = [(await http.send_until_answered(f"{session}/import/{name}", timeout_s=5))[1] for name in names]
            if any("error" in response for response in imports):
                continue
            roots, kind = {name: response["result"] for name, response in zip(names, imports, strict=True)}, ""
            while not self.is_stopping and kind != "unknown_session":
                call, decider, arguments = self._begin_call("http-session")
                path = (
                    f"{session}/references/{roots[self.context.generator.choice(names)]['$ref']}/call/forward_deferred"
                )
                _, response = await http.send_once(path, {**arguments, "decider": roots[decider]}, None, 5)
                self._finish_call(call, response.get("error"))
                kind = call["kind"]
                await asyncio.sleep(0.02)

    async def call_by_command(self) -> None:
        while not self.is_stopping:
            call, component, arguments = self._begin_call("command")
            command = ("call", component, "defer_answer", json.dumps(arguments), "--json", "--timeout", 1)
            result = await self.context.cluster.run_command(*command)
            if result.exit_code == 0:
                self._finish_call(call, None)
            elif result.stdout:
                self._finish_call(call, json.loads(result.stdout)["error"])

    async def call_by_python(self, client: Client) -> None:
        async def await_call(call: dict, root: Reference, arguments: dict) -> None:
            try:
                await root.start_call("defer_answer", **arguments)
                self._finish_call(call, None)
            except errors.VatworkError as error:
                fields = {
                    "kind": type(error).__name__,
                    "message": str(error),
                    "outcome_unknown": error.is_outcome_unknown,
                }
                self._finish_call(call, fields)

        while not self.is_stopping:
            with contextlib.suppress(errors.UnknownSessionError):
                session = await asyncio.to_thread(client.open_session)
                roots = {
                    name: await asyncio.to_thread(session.import_name, name) for name in self.context.workload.shards
                }
                has_session = True
                while has_session and not self.is_stopping:
                    batch = [self._begin_call("python") for _ in range(8)]
                    await asyncio.gather(*(await_call(call, roots[name], arguments) for call, name, arguments in batch))
                    has_session = all(call["kind"] != "UnknownSessionError" for call, _, _ in batch)


async def close_sessions(context: Context) -> None:
    context.record_fault("an operator closes every session")
    sessions = await context.cluster.query_json("session", "list")
    identifiers = context.generator.sample([session["session"] for session in sessions], min(len(sessions), 24))
    results = await asyncio.gather(*(context.cluster.run_command("session", "close", i) for i in identifiers))
    context.evidence["closed_sessions"] += sum(result.exit_code == 0 for result in results)


@register_scenario("safety")
async def run_outcome_unknown(context: Context) -> None:
    """Unkeyed calls of four interfaces meet faults, upgrades and closed sessions. No definite failure has an effect."""
    await context.set_up(3, shard_count=3)
    cluster, workload, generator = context.cluster, context.workload, context.generator
    callers = UnkeyedCallers(context)
    with await asyncio.to_thread(Client, cluster.config_path) as client:
        async with asyncio.TaskGroup() as group:
            for _ in range(4):
                group.create_task(callers.call_by_http())
                group.create_task(callers.call_in_http_sessions())
            group.create_task(callers.call_by_command())
            group.create_task(callers.call_by_python(client))
            for index, kind in enumerate(("terminate", "kill", "pause", "kill-all") * 3):
                component, shard = generator.choice(list(workload.shards.items()))
                await asyncio.sleep(0.5)
                await workload.upgrade_recorder(component, "commit", 2 - index % 2, "")
                if index % 3:
                    await close_sessions(context)
                    await faults.fail_leader(context, shard, kind)
                else:
                    await asyncio.gather(close_sessions(context), faults.fail_leader(context, shard, kind))
                await context.require_recovery("a fault during unkeyed calls")
            callers.is_stopping = True
    logs = await read_final_logs(workload.http, list(workload.shards))
    delivered_counts = Counter(entry[1] for log in logs.values() for entry in log if entry[0] == "deferred")
    context.save_record({"calls": callers.calls, "delivered_counts": delivered_counts}, "calls")
    context.record_violations(list(check_definite_failures(callers.calls, delivered_counts)))
    context.evidence["operations"] += len(callers.calls)
    outcomes = Counter(
        f"{call['interface']} {call['kind']} unknown={call.get('outcome_unknown')} ran={delivered_counts[call['id']]}"
        for call in callers.calls
    )
    context.record_measurement("outcomes", dict(sorted(outcomes.items())))
    corrupted = [{**call, "outcome_unknown": False} for call in callers.calls]
    context.require_detection("definite failures", check_definite_failures(corrupted, delivered_counts), "outcome")
    await context.check_cluster(cluster)
