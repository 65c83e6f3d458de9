# test: manual
"""Runs a randomized workload under node faults and upgrades, and checks the recorded history."""

import argparse
import asyncio
import itertools
import json
import random
import re
import signal
import time
from collections import Counter, defaultdict
from pathlib import Path

import support
from vatwork import Client, errors

from audit.faults import SMALL_STORE_FLAGS, list_directions
from audit.http_client import HttpClient

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true", help="inject no node faults")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--duration-s", type=float, default=45)
parser.add_argument("--node-count", type=int, default=3)
parser.add_argument("--shard-count", type=int, default=3)
parser.add_argument("--pair-count", type=int, default=1, help="pairs of actors in each shard")
parser.add_argument("--interval-s", type=float, default=0.25, help="mean time between bulk operations")
parser.add_argument("--kinds", default="burst,echo,park,shared,tickets,pipeline,pay,child,hub")
parser.add_argument("--faults", default="kill,term,pause,cut,cut-in,cut-out,cut-pair,wipe,kill-all")
parser.add_argument("--extras", default="upgrade,suspend,overload,stream,http,unkeyed,timer,client-pipeline")
parser.add_argument("--byte-budget", type=int, default=2_000_000)
parser.add_argument("--spin-count", type=int, default=0, help="loop iterations in each small operation")
parser.add_argument("--small-store", action="store_true")
parser.add_argument("--output-directory", type=Path)
options = parser.parse_args()
generator = random.Random(options.seed)
START_S = time.monotonic()


def get_time_s():
    return time.monotonic() - START_S


def log_event(message):
    print(f"{get_time_s():7.1f} {message}", flush=True)


class Workload:
    def __init__(self, cluster, modules):
        self.cluster, self.modules = cluster, modules
        self.http = HttpClient(cluster)
        self.client = Client(cluster.config_path)
        self.actors = list(range(2 * options.pair_count * options.shard_count))
        self.operations, self.upgrades, self.payments, self.violations = [], [], [], []
        self.counts, self.id_counter = Counter(), itertools.count()
        self.end_s = 0

    def is_running(self):
        return get_time_s() < self.end_s

    async def deploy_actors(self):
        module_hash = (await self.cluster.run_command("upload", self.modules[0])).stdout.strip()
        await self.cluster.run_command("upload", self.modules[1])
        self.shards = [entry["shard"] for entry in await self.cluster.list_shards()][1:]
        for actor in self.actors:
            arguments = json.dumps({"index": actor, "spawner": [{"$ref": "spawner"}, module_hash]})
            await self.cluster.query_json(
                "deploy", f"a{actor}", self.modules[0], arguments, "--shard", self.shards[actor // 2 % len(self.shards)]
            )
        peers = json.dumps({"peers": [{"$ref": f"root:a{actor}"} for actor in self.actors]})
        await asyncio.gather(
            *(self.cluster.query_json("call", f"a{actor}", "set_peers", peers) for actor in self.actors)
        )

    def begin_operation(self, client, actor, method, arguments):
        arguments["id"] = f"op{next(self.id_counter)}"
        summary = {name: value for name, value in arguments.items() if name != "padding"}
        operation = {"id": arguments["id"], "client": client, "actor": actor, "method": method, "arguments": summary}
        operation.update(start_s=get_time_s(), end_s=None, outcome="pending")
        self.operations.append(operation)
        return operation

    def end_operation(self, operation, outcome, value=None):
        if outcome == "ok" and operation["method"] == "append_operation":
            value, text = value
            if text != operation["id"] * (operation["arguments"]["result_size"] // len(operation["id"])):
                self.violations.append(f"payload wrong result body for {operation}: {text[:40]}")
        operation.update(end_s=get_time_s(), outcome=outcome, value=value)

    def choose_bulk_operation(self, actor):
        kind = generator.choice(options.kinds.split(","))
        size = generator.choice([8, 8, 8, 500, 4000, 4200, 20_000, 70_000, 300_000, 900_000])
        count = max(1, min(generator.choice([3, 70, 140, 600, 3000]), options.byte_budget // size))
        peer, route = generator.choice(self.actors), generator.choices(self.actors, k=generator.randrange(3))
        seeds = {"seed": generator.randrange(20), "seed_count": generator.choice([1, 2, 1000])}
        common = {"count": count, "size": size}
        match kind:
            case "burst":
                count = 10_000 if size == 8 and generator.random() < 0.15 else count
                return "send_burst", dict(
                    seeds, count=count, size=size, peers=[peer, *route], hop_count=generator.randrange(3)
                )
            case "echo":
                return "request_echoes", dict(common, **seeds, peer=peer, route=route)
            case "park":
                return "request_parked", dict(
                    common, peer=generator.choice([0, 0, peer]), mode=generator.choice([0, 1, 1, 2])
                )
            case "shared":
                return "request_shared", {
                    "peer": generator.choice([1, peer]),
                    "count": min(count, 300),
                    "size": min(size, 70_000),
                }
            case "tickets":
                return "pass_tickets", {"route": [peer, *route], "count": min(count, 200), "size": size}
            case "pipeline":
                return "send_pipelined", dict(common, peer=peer, route=route, delay_ms=generator.choice([0, 5, 800]))
            case "hub":
                timing = {"upgrade_count": generator.randrange(4), "delay_ms": generator.choice([0, 10, 100, 500])}
                return "spawn_hub", dict(
                    timing,
                    waiters=[peer, *route],
                    count=generator.choice([50, 300, 1500, 5000]),
                    mode=generator.randrange(5),
                )
            case "pay":
                return "pay_locally", dict(common, peer=generator.choice([actor, actor ^ 1, actor ^ 1]), next_peer=peer)
            case _:
                return "spawn_child", dict(common, peer=peer, mode=generator.randrange(3))

    def choose_small_operation(self):
        sizes = [0] * 60 + [5000, 5000, 5000, 70_000, 400_000]
        match generator.randrange(12):
            case 0:
                return "fail_delivery", {
                    "peer": generator.choice(self.actors),
                    "size": generator.choice(sizes),
                    "must_trap": generator.random() < 0.5,
                }
            case 1:
                return "defer_answer", {"is_durable": generator.random() < 0.5, "delay_ms": generator.randrange(600)}
            case _:
                return "append_operation", {
                    "padding": "x" * generator.choice(sizes),
                    "result_size": generator.choice(sizes),
                    "spin_count": options.spin_count,
                }

    async def send_http(self, actor, method, arguments, verb="call", repeat_count=1):
        operation = self.begin_operation("http", actor, method, arguments)
        path = f"components/a{actor}/{verb}/{method}"
        responses = await asyncio.gather(
            *(self.http.send_until_answered(path, arguments, operation["id"], 3) for _ in range(repeat_count))
        )
        status, body = responses[0]
        if any(response != responses[0] for response in responses):
            self.violations.append(f"idempotency repeats differ for {operation}: {str(responses)[:400]}")
        self.counts["key_repeats"] += repeat_count - 1
        if status == 200:
            self.end_operation(operation, "ok" if verb == "call" else "saved", body["result"])
        else:
            error = body["error"]
            self.end_operation(
                operation,
                error["kind"],
                error["upgrade"]["incarnation"] if error["kind"] == "upgraded" else error["message"],
            )
        return operation

    async def run_bulk_client(self):
        tasks = set()
        while self.is_running():
            tasks = {task for task in tasks if not task.done() or task.result() is None}
            if len(tasks) < 12:
                actor = generator.choice(self.actors)
                tasks.add(asyncio.create_task(self.send_http(actor, *self.choose_bulk_operation(actor))))
            if generator.random() < 0.1:
                tasks.add(
                    asyncio.create_task(
                        self.send_http(generator.choice(self.actors), "release_parked", {"count": 1500})
                    )
                )
            await asyncio.sleep(generator.expovariate(1 / options.interval_s))
        await asyncio.gather(*tasks)

    async def run_http_client(self, actor):
        while self.is_running():
            method, arguments = self.choose_small_operation()
            verb = "send" if method == "append_operation" and generator.random() < 0.5 else "call"
            await self.send_http(actor, method, arguments, verb, generator.choice([1, 1, 2]))
            await asyncio.sleep(0 if verb == "send" else 0.1)

    async def run_unkeyed_client(self, is_overloading):
        """Sends each HTTP request once, without a key, directly or through a session in a random shard."""
        session = (
            await self.http.send_expecting_success("sessions", {"component": f"a{generator.choice(self.actors)}"})
        )["session"]
        names = [
            (await self.http.send_expecting_success(f"sessions/{session}/import/a{actor}"))["result"]["$ref"]
            for actor in self.actors
        ]

        async def send_requests():
            while self.is_running():
                actor = int(get_time_s() // 15 + options.seed) % len(self.actors)
                size = generator.choice([0] * 20 + [70_000, 400_000])
                arguments = {"padding": "x" * size, "result_size": 0, "spin_count": 3_000_000 * is_overloading}
                operation = self.begin_operation("http", actor, "append_operation", arguments)
                prefix = generator.choice([f"components/a{actor}", f"sessions/{session}/references/{names[actor]}"])
                verb = generator.choice(["call", "call", "send"])
                status, body = await self.http.send_once(f"{prefix}/{verb}/append_operation", arguments, timeout_s=20)
                if status == 200:
                    self.end_operation(operation, "ok" if verb == "call" else "saved", body["result"])
                elif body["error"].get("outcome_unknown", True):
                    operation["outcome"] = "unknown"
                else:
                    self.end_operation(operation, body["error"]["kind"], body["error"]["message"])
                await asyncio.sleep(0.3 if status != 200 else 0.05 * (verb == "call"))

        await asyncio.gather(*(send_requests() for _ in range(40 if is_overloading else 1)))

    async def run_timer_client(self):
        while self.is_running():
            actor, delay_ms = generator.choice(self.actors), generator.choice([30, 100, 500])
            payment_id, start_s = f"payment{next(self.id_counter)}", get_time_s()
            await self.send_http(actor, "arm_timeout", {"payment_id": payment_id, "delay_ms": delay_ms})
            arguments = {"id": payment_id, "next_peer": generator.choice(self.actors), "size": 8}
            status, _ = await self.http.send_until_answered(
                f"components/a{actor}/send/receive_payment", arguments, payment_id, 3
            )
            if status == 200 and get_time_s() - start_s < delay_ms / 1000:
                self.payments.append((actor, payment_id))
            await asyncio.sleep(0.05)

    async def open_session(self, sheds_load):
        session = await asyncio.to_thread(
            self.client.open_session, shard=generator.choice(self.shards), sheds_load=sheds_load
        )
        return session, [await asyncio.to_thread(session.import_name, f"a{actor}") for actor in self.actors]

    async def await_result(self, operation, pending):
        try:
            self.end_operation(operation, "ok", await pending)
        except errors.UpgradedError as error:
            self.end_operation(operation, "upgraded", error.incarnation)
        except errors.VatworkError as error:
            kind = type(error).__name__.removesuffix("Error").lower()
            self.end_operation(operation, kind + "-unknown" * error.is_outcome_unknown, str(error))

    async def run_stream_client(self, name, sheds_load, is_overloading):
        session, roots = await self.open_session(sheds_load)
        tasks = set()
        while self.is_running():
            tasks = {task for task in tasks if not task.done()}
            if (is_overloading and get_time_s() % 15 > 4) or len(tasks) > (600 if is_overloading else 150):
                await asyncio.sleep(0.05)
                continue
            for _ in range(generator.choice([20, 40] if is_overloading else [1, 1, 2, 10])):
                actor = (
                    int(get_time_s() // 15 + options.seed) % len(roots)
                    if is_overloading
                    else generator.choice(self.actors)
                )
                method, arguments = self.choose_small_operation()
                if is_overloading and method == "append_operation":
                    arguments["spin_count"] = 1_500_000
                elif generator.random() < 0.003:
                    method, arguments = self.choose_bulk_operation(actor)
                operation = self.begin_operation(name, actor, method, arguments)
                try:
                    if name == "keyed":
                        operation["client"] = operation["id"]  # Keyed calls have no order.
                        pending = session._submit_message(
                            roots[actor], method, arguments, idempotency_key=operation["id"]
                        )
                    else:
                        pending = roots[actor].start_call(method, **arguments)
                    tasks.add(asyncio.create_task(self.await_result(operation, pending)))
                except errors.OverloadedError:
                    self.end_operation(operation, "overloaded", "by the client")
            await asyncio.sleep(0.05)
        await asyncio.gather(*tasks)
        await asyncio.to_thread(session.close)

    async def run_pipeline_client(self):
        """Pipelines calls to a promise of a ticket, and continues on the ticket once it is notified."""
        session, roots = await self.open_session(False)
        while self.is_running():
            identity, count = f"pipeline{next(self.id_counter)}", generator.choice([2, 20, 200])
            arguments = {
                "id": identity,
                "peer": generator.choice(self.actors),
                "delay_ms": generator.choice([0, 20, 300]),
            }
            [promise] = await generator.choice(roots).start_call("get_ticket_promise", **arguments)
            common = {"id": identity, "payload": {"seed": 0, "size": 0, "bytes": b""}}
            watch = promise.watch()
            calls = [promise.start_call("receive_pipelined", sequence=sequence, **common) for sequence in range(count)]
            ticket = await watch
            calls += [
                target.start_call("receive_pipelined", sequence=count + offset, **common)
                for offset, target in enumerate([ticket, promise, ticket])
            ]
            for call in calls:
                await call
            self.counts["client_pipelined"] += len(calls)
            await asyncio.sleep(0.2)
        await asyncio.to_thread(session.close)

    async def run_upgrades(self):
        incarnations = Counter()
        while self.is_running():
            actor = generator.choice([0, generator.choice(self.actors)])
            for _ in range(generator.choice([1, 2, 3])):
                upgrade = {
                    "id": f"upgrade{next(self.id_counter)}",
                    "peer": generator.choice(self.actors),
                    "must_fail": generator.random() < 0.2,
                }
                version = generator.randrange(2)
                result = await self.cluster.run_command(
                    "upgrade",
                    f"a{actor}",
                    self.modules[version],
                    json.dumps(upgrade),
                    "--timeout",
                    120,
                    "--expected-incarnation",
                    incarnations[actor] + 1,
                )
                incarnations[actor] += result.exit_code == 0
                self.upgrades.append(
                    dict(upgrade, actor=actor, version=version + 1, exit_code=result.exit_code, error=result.stderr)
                )
                await asyncio.sleep(generator.random() * 0.2)
            await asyncio.sleep(generator.random() * 4)

    async def run_suspensions(self):
        while self.is_running():
            await asyncio.sleep(generator.random() * 6)
            name = f"a{generator.choice(self.actors)}"
            await self.cluster.query_json("suspend", name)
            await asyncio.sleep(generator.random() * 3)
            await self.cluster.query_json("resume", name)
            self.counts["suspensions"] += 1

    async def run_faults(self):
        cluster = self.cluster
        while self.is_running():
            await asyncio.sleep(0.5 + generator.random() * 2)
            kind, node = generator.choice(options.faults.split(",")), generator.choice(cluster.nodes)
            duration_s, others = (
                generator.choice([0.2, 0.8, 1.5, 3]),
                [other for other in cluster.nodes if other != node],
            )
            log_event(f"fault={kind} node={node} duration_s={duration_s} rss_mib={cluster.measure_rss_mib()}")
            self.counts[f"fault {kind}"] += 1
            if kind == "pause":
                cluster.pause_node(node)
                await asyncio.sleep(duration_s)
                cluster.resume_node(node)
            elif kind.startswith("cut"):
                sides = {"cut-in": (others, [node]), "cut-pair": ([node], others[:1])}.get(kind, ([node], others))
                cluster.block_directions(list_directions(*sides, kind in ("cut", "cut-pair")))
                await asyncio.sleep(duration_s)
                cluster.block_directions([])
            else:
                stopped_nodes = cluster.nodes if kind == "kill-all" else [node]
                await asyncio.gather(
                    *(
                        cluster.stop_node(stopped, signal.SIGTERM if kind == "term" else signal.SIGKILL)
                        for stopped in stopped_nodes
                    )
                )
                if kind == "wipe":
                    cluster.wipe_node(node)
                await asyncio.sleep(duration_s)
                for stopped in stopped_nodes:
                    cluster.start_node(stopped)
            if not await cluster.wait_until_healthy(70):
                self.violations.append(
                    f"recovery unhealthy 70 s after {kind}: {(await cluster.run_command('cluster', 'status')).stdout}"
                )
                return

    async def run_clients(self):
        self.end_s = get_time_s() + options.duration_s
        factories = {
            "upgrade": lambda: [self.run_upgrades()],
            "suspend": lambda: [self.run_suspensions()],
            "overload": lambda: [self.run_stream_client("overload", True, True)],
            "keyed-overload": lambda: [self.run_stream_client("keyed", True, True)],
            "stream": lambda: [self.run_stream_client(f"stream{index}", index != 0, False) for index in range(3)],
            "http": lambda: [self.run_http_client(actor) for actor in self.actors],
            "unkeyed": lambda: [self.run_unkeyed_client(False) for _ in range(3)],
            "http-overload": lambda: [self.run_unkeyed_client(True)],
            "timer": lambda: [self.run_timer_client(), self.run_timer_client()],
            "client-pipeline": lambda: [self.run_pipeline_client()],
        }
        coroutines = [self.run_bulk_client(), *([] if options.control else [self.run_faults()])]
        coroutines += [coroutine for name in filter(None, options.extras.split(",")) for coroutine in factories[name]()]
        done, pending = await asyncio.wait(map(asyncio.create_task, coroutines), timeout=options.duration_s + 80)
        self.violations += [
            f"CLIENT {task.get_coro().__name__}: {task.exception()!r}" for task in done if task.exception()
        ]
        if pending:
            self.violations.append(f"LIVENESS unfinished clients: {[task.get_coro().__name__ for task in pending]}")
            await self.print_diagnostics()

    async def print_diagnostics(self):
        log_event(f"pending: {[operation for operation in self.operations if operation['outcome'] == 'pending'][:6]}")
        for command in (
            ["cluster", "status"],
            ["list", "--problems"],
            *(["inspect", f"a{actor}", "--limit", 3] for actor in self.actors),
        ):
            result = await self.cluster.run_command(*command, "--timeout", 5)
            log_event(f"{command}\n{result.stdout[:1500]}{result.stderr}")

    async def wait_for_quiescence(self):
        previous, progress_s, deadline_s = None, get_time_s(), get_time_s() + 120
        while True:
            calls = (self.http.call_method(f"a{actor}", "get_summary") for actor in self.actors)
            summaries = await asyncio.wait_for(asyncio.gather(*calls), 40)
            totals = sum((Counter(summary[2]) for summary in summaries), Counter())
            problems = [f"a{actor} awaits {summary[3]}" for actor, summary in enumerate(summaries) if summary[3][0]]
            for sender, receiver in itertools.product(self.actors, repeat=2):
                sent, received = (
                    dict(summaries[sender][0]).get(receiver, 0),
                    dict(summaries[receiver][1]).get(sender, 0),
                )
                if sent != received:
                    problems.append(f"a{sender} to a{receiver}: sent={sent} received={received}")
            if (
                totals["pipelined_sent"] + self.counts["client_pipelined"] != totals["pipelined_received"]
                or totals["children"] != totals["monitored_children"]
            ):
                problems.append(f"totals differ: {totals}")
            if summaries != previous:
                previous, progress_s = summaries, get_time_s()
            if problems and (get_time_s() - progress_s > 30 or get_time_s() > deadline_s):
                self.violations.append(f"LIVENESS no quiescence, last progress at {progress_s:.0f} s: {problems}")
                await self.print_diagnostics()
            elif problems:
                await asyncio.gather(
                    *(
                        self.send_http(actor, "release_parked", {"count": 5000})
                        for actor in self.actors
                        if summaries[actor][3][2]
                    )
                )
                await asyncio.sleep(0.5)
                continue
            return self.counts.update(totals)

    async def read_log(self, actor):
        entries = []
        while page := await self.http.call_method(f"a{actor}", "read_log", start_index=len(entries), limit=4000):
            entries += page
        return entries

    async def check_cluster(self):
        cluster = self.cluster
        for summary in await cluster.query_json("list", "--all"):
            if summary["dead_letter_count"]:
                self.violations.append(
                    f"dead-letter dead letters: {(await cluster.run_command('dead-letters', summary['component'])).stdout[:700]}"
                )
        for shard in self.shards:
            result = await cluster.run_command("dead-letters", f"c{shard}.0.0", "--json")
            if "sequence" in result.stdout:
                self.violations.append(f"dead-letter dead letters of shard={shard}: {result.stdout[:700]}")
        recount = await cluster.run_command("recount")
        log_event(f"recount: {recount.stdout[-400:]}")
        if recount.exit_code:
            self.violations.append(f"recount {recount.stdout[-1500:]} {recount.stderr}")

    def check_nodes(self):
        for node in self.cluster.nodes:
            if not self.cluster.is_running(node):
                self.violations.append(f"CRASH node={node} exited")
            for line in self.cluster.get_log_path(node).read_text(errors="replace").splitlines():
                if ("panicked at" in line and "src/lib.rs" not in line) or "ERROR" in line:
                    self.violations.append(f"LOG node={node}: {line[:400]}")


def check_history(record):
    violations, entries = [], defaultdict(list)
    names = Counter()
    for actor, log in enumerate(record["logs"]):
        expected_incarnation, expected_version = 1, 1
        for index, (kind, identity, detail, incarnation, version) in enumerate(log):
            entries[actor, kind, identity].append((index, incarnation, version))
            if kind == "upgrade":
                expected_incarnation, expected_version = expected_incarnation + 1, version
            if (incarnation, version) != (expected_incarnation, expected_version):
                violations.append(f"version a{actor} index={index} ran in incarnation={incarnation} version={version}")
            if kind == "violation":
                violations.append(f"{identity} a{actor} index={index}: {detail}")
            elif kind == "name":
                names[actor, detail] += 1
            elif kind == "timeout" and int(detail) < -2000:
                violations.append(f"early-timer a{actor} {identity} fired {-int(detail)} us early")
            elif kind == "final_result" and (actor, "proof", identity) in entries:
                violations.append(f"proof-order-result a{actor} {identity}: the proof preceded the child's result")
    for operation in record["operations"] + record["upgrades"]:
        for name in re.findall("discarded_name=<(.*?)>", str(operation.get("value") or operation.get("error")))[:1]:
            names[operation["actor"], name] += 1
    violations += [f"name name={name} was issued {count} times" for name, count in names.items() if count > 1]
    for upgrade in record["upgrades"]:
        versions = [entry[2] for entry in entries[upgrade["actor"], "upgrade", upgrade["id"]]]
        if (
            versions != [upgrade["version"]] * (not upgrade["must_fail"])
            or bool(upgrade["exit_code"]) != upgrade["must_fail"]
        ):
            violations.append(f"upgrade {upgrade}: versions={versions}")
    streams, payments = defaultdict(list), list(record["payments"])
    for operation in record["operations"]:
        actor, outcome, method = operation["actor"], operation["outcome"], operation["method"]
        deliveries = entries[actor, "operation", operation["id"]]
        expected_count = {
            "ok": 1,
            "saved": 1,
            "upgraded": 1,
            "overloaded": 0,
            "unavailable": 0,
            "failed": 0,
            "trapped": 0,
            "unknown": min(len(deliveries), 1),
        }.get(outcome)
        if len(deliveries) != expected_count or (outcome in ("failed", "trapped") and method != "fail_delivery"):
            violations.append(f"delivery-{outcome} delivery_count={len(deliveries)}: {operation}")
        if not deliveries:
            continue
        index, incarnation, _ = deliveries[0]
        streams[operation["client"], actor].append((index, operation))
        if outcome == "ok" and operation["value"] != index:
            violations.append(f"response result differs from index={index}: {operation}")
        if method == "pay_locally":
            payments.append((operation["arguments"]["peer"], operation["id"]))
        releases = entries[actor, "released", operation["id"]]
        is_interrupted = bool(releases) and not operation["arguments"]["is_durable"] and releases[0][1] != incarnation
        if outcome != "pending" and (
            is_interrupted != (outcome == "upgraded") or (is_interrupted and operation["value"] != incarnation)
        ):
            violations.append(f"outcome deliveries={deliveries} releases={releases}: {operation}")
    for (client, _), stream in streams.items():
        latest = None
        for _, operation in sorted(stream, key=lambda item: item[0]):
            bound_s = operation["end_s"] if client == "http" else operation["start_s"]
            if latest and bound_s and bound_s < latest["start_s"]:
                violations.append(
                    f"{'http-order' if client == 'http' else 'session-order'} {latest} overtook {operation}"
                )
            if not latest or operation["start_s"] > latest["start_s"]:
                latest = operation
    for actor, identity in payments:
        paid, timed_out = entries[actor, "payment", identity], entries[actor, "timeout", identity]
        if len(paid) != 1 or len(timed_out) != 1 or paid[0] > timed_out[0]:
            violations.append(f"deadline a{actor} {identity}: payment={paid} timeout={timed_out}")
    return violations


def count_detected_mutations(record):
    """Returns how many of three planted faults (loss, duplicate, reordering) `check_history` reports."""
    identities = {operation["id"] for operation in record["operations"] if operation["client"] == "stream0"}
    log, baseline_count, detected_count = record["logs"][1], len(check_history(record)), 0
    indexes = [index for index, entry in enumerate(log) if entry[0] == "operation" and entry[1] in identities][:2]
    if len(indexes) < 2:
        return 0
    first, second = indexes
    for changes in ({first: ["lost", *log[first][1:]]}, {second: log[first]}, {first: log[second], second: log[first]}):
        logs = list(record["logs"])
        logs[1] = [changes.get(index, entry) for index, entry in enumerate(log)]
        detected_count += len(check_history(dict(record, logs=logs))) > baseline_count
    return detected_count


async def judge_run():
    modules = [support.build_module("actor.rs"), support.build_module("actor.rs", "v2")]
    if options.output_directory:
        options.output_directory.mkdir(parents=True, exist_ok=True)
    node_flags = SMALL_STORE_FLAGS if options.small_store else ()
    async with support.start_cluster(
        options.node_count,
        node_flags,
        options.output_directory,
        shard_count=options.shard_count,
        has_proxy="cut" in options.faults and not options.control,
    ) as cluster:
        workload = Workload(cluster, modules)
        await workload.deploy_actors()
        log_event(f"deployed with config={cluster.config_path}")
        await workload.run_clients()
        log_event("clients finished")
        try:
            await workload.wait_for_quiescence()
            logs = [await workload.read_log(actor) for actor in workload.actors]
            record = {
                "logs": logs,
                "operations": workload.operations,
                "upgrades": workload.upgrades,
                "payments": workload.payments,
            }
            workload.violations += check_history(record)
            workload.counts["detected_mutations"] = count_detected_mutations(record)
            if options.output_directory:
                (options.output_directory / "record.json").write_text(json.dumps(record))
            await workload.check_cluster()
        except TimeoutError:
            workload.violations.append("LIVENESS get_summary was unanswered for 40 s")
        workload.check_nodes()
        await workload.http.close()
    workload.counts.update(f"outcome {operation['outcome']}" for operation in workload.operations)
    workload.counts.update(upgrades=len(workload.upgrades), timely_payments=len(workload.payments))
    log_event(f"counts: {json.dumps(workload.counts, sort_keys=True)}")
    kinds = Counter()
    for violation in workload.violations:
        kinds[kind := violation.split()[0]] += 1
        if kinds[kind] <= 4:
            log_event(f"VIOLATION {violation[:1800]}")
    return bool(kinds), f"seed={options.seed} violations={dict(kinds)}"


support.run_and_exit(judge_run)
