# test: manual
"""Records trades, deferred one-way results and keyed calls after a name's move, under faults, and checks them offline.

Each run plants errors in copies of its record, and is inconclusive unless the checker reports each.
"""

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

from audit.faults import list_directions
from audit.http_client import HttpClient

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true", help="inject no node faults")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--duration-s", type=float, default=60)
parser.add_argument("--node-count", type=int, default=3)
parser.add_argument("--output-directory", type=Path)
options = parser.parse_args()
generator = random.Random(options.seed)
ACTORS = range(4)
FAULTS = ["kill", "pause", "partition", "one-way", "term", "kill-all", "pause-two"]


def check_record(record):
    """Returns `(class, ID)` for each violation, and counts of what was checked."""
    violations, counts, events = [], Counter(), defaultdict(list)
    requests = {request["id"]: request for request in record["requests"]}
    upgrades = {upgrade["id"]: upgrade for upgrade in record["upgrades"]}
    for actor, log in enumerate(record["logs"]):
        current, last_sequences, last_indexes, latest_start_s = 1, {}, {}, 0
        for index, (kind, identity, detail, incarnation, time_us) in enumerate(log):
            current += kind == "upgrade"
            request = requests.get(identity)
            if incarnation != current:
                violations.append(("incarnation", identity))
            if not request and identity not in upgrades:
                violations.append(("unrequested", identity))
            events[identity].append((kind, actor, index, detail, incarnation, time_us))
            if request and kind == "request":
                if request["client"].startswith("stream"):
                    if last_sequences.get(request["client"], -1) >= request["sequence"]:
                        violations.append(("session-order", identity))
                    last_sequences[request["client"]] = request["sequence"]
                if request.get("end_s", latest_start_s) < latest_start_s:
                    violations.append(("real-time-order", identity))
                latest_start_s = max(latest_start_s, request["start_s"])
            if request and kind == "message" and request["method"] == "relay":
                sender_index = record["request_indexes"].get(identity, -1)
                if last_indexes.get(request["actor"], -1) >= sender_index:
                    violations.append(("sender-order", identity))
                last_indexes[request["actor"]] = sender_index
    for identity, upgrade in upgrades.items():
        must_commit = not upgrade["must_fail"] and not upgrade["error"].startswith("error: cannot connect")
        if len(events[identity]) != must_commit or (upgrade["exit_code"] == 0) != must_commit:
            violations.append(("upgrade", identity))
        counts[f"upgrade committed={must_commit}"] += 1
    expected_letters = [Counter() for _ in ACTORS]
    for identity, request in requests.items():
        actor, method, arguments = request["actor"], request["method"], request["arguments"]
        mode, peer = arguments.get("mode") or arguments.get("route"), arguments.get("peer")
        kinds = {"relay": ["message"], "defer": [], "trade": ["begin", "proof", "message", "join"]}[method]
        expected = [("request", actor)] + [(kind, peer) for kind in kinds[: 2 if mode == "terminate" else 4]]
        expected += [("settled", actor)] * (method == "defer")
        if sorted(event[:2] for event in events[identity]) != sorted(expected):
            violations.append(("exactly-once", identity))
            continue
        by_kind = {event[0]: event for event in events[identity]}
        response = ["ok", by_kind["request"][2]]
        if method == "defer":
            response = {"reject": ["failed", f"<{identity}>"], "drop": ["dropped", None]}.get(mode)
            response = response or ["ok", by_kind["settled"][2]]
            if mode == "transient" and by_kind["settled"][4] != by_kind["request"][4]:
                response = ["upgraded", by_kind["request"][4]]
            if by_kind["settled"][5] - by_kind["request"][5] < 1000 * arguments["delay_ms"] - 2000:
                violations.append(("early-timer", identity))
            counts[f"defer {request['verb']} {response[0]}"] += 1
            if request["verb"] == "send" and response[0] != "ok":
                expected_letters[actor][identity if mode == "reject" else "defer"] += 1
        response = ["ok", None] if request["verb"] == "send" else response
        if not request["responses"] or any(actual != response for actual in request["responses"]):
            violations.append(("response", identity))
        counts["repeats"] += len(request["responses"]) - 1
        counts[f"client {request['client'].rstrip('012')}"] += 1
        if method != "trade":
            continue
        counts[f"trade {mode}"] += 1
        if by_kind["proof"][3] != "true":
            violations.append(("proof", identity))
        if mode == "terminate":
            expected_letters[peer]["follow_contract"] += 1
            continue
        if by_kind["join"][3] != f"Ok(0) Ok({arguments['delay_ms']})":
            violations.append(("join-value", identity))
        if by_kind["proof"][2] < by_kind["message"][2]:
            violations.append(("proof-before-payment", identity))
        if by_kind["proof"][2] < by_kind["join"][2]:
            violations.append(("proof-before-join", identity))
    for actor, letters in enumerate(record["letters"]):
        actual = Counter([*re.findall("<(r[0-9]+)>", item["cause"]), item["entry_point"]][0] for item in letters)
        counts["letters"] += len(letters)
        if actual != expected_letters[actor]:
            violations.append(("dead-letter", f"{actual - expected_letters[actor]} {expected_letters[actor] - actual}"))
    violations += [("contract-letter", component) for component in record["contracts_with_letters"]]
    violations += [("moved-key", str(item)) for item in record["moved_repeats"] if item[1] != ["conflict", True]]
    counts["repeats of moved keys"] = len(record["moved_repeats"])
    return violations, counts


def list_missed_errors(record):
    """Returns the number of planted errors, and the classes of those that `check_record` missed."""
    requests = {request["id"]: request for request in record["requests"]}

    def find_events(kind, **fields):
        return [
            index
            for index, event in enumerate(record["logs"][0])
            if event[0] == kind and all(requests[event[1]][name] == value for name, value in fields.items())
        ]

    def swap_events(indexes):
        first, second = indexes[:2]
        return lambda copy: copy["logs"][0].__setitem__(
            slice(first, second + 1), [log[second], *log[first + 1 : second], log[first]]
        )

    def set_field(index, field_index, value):
        return lambda copy: copy["logs"][0][index].__setitem__(field_index, value)

    log, messages = record["logs"][0], find_events("message", method="relay", actor=1)
    indexes = {(event[0], event[1]): index for index, event in enumerate(log)}
    trade = min(
        (identity for kind, identity in indexes if kind == "join"),
        key=lambda identity: log[indexes["proof", identity]][4] - log[indexes["begin", identity]][4],
    )
    http_requests = find_events("request", client="http")
    plants = [
        ("exactly-once", lambda copy: copy["logs"][0].pop(messages[-1])),
        ("exactly-once", lambda copy: copy["logs"][0].append(log[messages[-1]])),
        ("sender-order", swap_events(messages)),
        ("session-order", swap_events(find_events("request", client="stream0"))),
        ("real-time-order", swap_events([http_requests[0], http_requests[-1]])),
        ("proof-before-join", swap_events(sorted([indexes["join", trade], indexes["proof", trade]]))),
        ("proof-before-payment", swap_events([indexes["message", trade], indexes["proof", trade]])),
        ("join-value", set_field(indexes["join", trade], 2, "Ok(1) Ok(1)")),
        ("proof", set_field(indexes["proof", trade], 2, "false")),
        ("unrequested", lambda copy: copy["logs"][0].append(["proof", "peer", "true", *log[-1][3:]])),
        ("incarnation", set_field(messages[-1], 3, 999)),
        ("early-timer", set_field(find_events("settled")[0], 4, 0)),
        ("response", lambda copy: copy["requests"][0]["responses"].append(["ok", -1])),
        ("upgrade", lambda copy: copy["upgrades"][0].update(exit_code=not copy["upgrades"][0]["exit_code"])),
        ("dead-letter", lambda copy: copy["letters"][0].pop()),
        ("dead-letter", lambda copy: copy["letters"][1].append(copy["letters"][1][0])),
        ("moved-key", lambda copy: copy["moved_repeats"].append(["r0", ["ok", 1]])),
    ]
    baseline, text, missed = set(check_record(record)[0]), json.dumps(record), []
    for kind, plant_error in plants:
        plant_error(copy := json.loads(text))
        if kind not in {violation[0] for violation in set(check_record(copy)[0]) - baseline}:
            missed.append(kind)
    return len(plants), missed


def describe_error(error):
    match error:
        case errors.FailedError():
            return ["failed", error.error]
        case errors.UpgradedError():
            return ["upgraded", error.incarnation]
        case errors.ResolverDroppedError():
            return ["dropped", None]
        case errors.ConflictError():
            return ["conflict", error.is_outcome_unknown]
    return ["error", repr(error)]


async def record_history(cluster, module):
    http, sequences = HttpClient(cluster), itertools.count()
    record = {"requests": [], "upgrades": [], "faults": [], "moved_repeats": []}
    module_hash = (await cluster.run_command("upload", module)).stdout.strip()
    for name, shard in [*((f"a{actor}", actor % 3 + 1) for actor in ACTORS), ("ledger", 1)]:
        await cluster.deploy_name(name, module, "--shard", shard)
    peers = [{"$ref": f"root:a{actor}"} for actor in ACTORS]
    for actor in ACTORS:
        arguments = json.dumps({"peers": peers, "spawner": [{"$ref": "spawner"}, module_hash]})
        await cluster.query_json("call", f"a{actor}", "configure", arguments)

    def create_request(client, methods=("relay",) * 8 + ("defer",) * 3 + ("trade",)):
        sequence, method, peer = next(sequences), generator.choice(methods), generator.choice(ACTORS)
        delay_ms, mode = generator.randrange(1500), generator.choice(["durable", "transient", "reject", "drop"])
        route = generator.choice(["direct", "forwarded", "pipelined", "terminate"])
        arguments = {
            "relay": {"peer": peer},
            "defer": {"mode": mode, "delay_ms": delay_ms},
            "trade": {"route": route, "peer": peer, "delay_ms": delay_ms},
        }[method] | {"id": f"r{sequence}"}
        request = {"id": arguments["id"], "sequence": sequence, "client": client, "actor": generator.choice(ACTORS)}
        request.update(method=method, arguments=arguments, responses=[], start_s=time.monotonic())
        request["verb"] = "send" if client == "http" and (method == "defer" or sequence % 2) else "call"
        record["requests"].append(request)
        return request

    def record_response(request, response):
        request["responses"].append(response)
        request.setdefault("end_s", time.monotonic())

    def open_keyed_session():
        client = Client(cluster.config_path, timeout_s=120)
        session = client.open_session(shard=client.find_shard("ledger"), key="payments", idle_timeout_s=3600)
        session.import_name("ledger")
        return [session.import_name(f"a{actor}") for actor in ACTORS]

    def call_with_key(roots, request):
        while True:
            try:
                root = roots[request["actor"]]
                return ["ok", root.call_with_key(request["id"], request["method"], **request["arguments"])]
            except errors.OverloadedError:
                time.sleep(0.1)
            except errors.VatworkError as error:
                return describe_error(error)

    former_roots, former_requests = await asyncio.to_thread(open_keyed_session), []
    for _ in range(20):
        former_requests.append(request := create_request("keyed", ["relay"]))
        record_response(request, await asyncio.to_thread(call_with_key, former_roots, request))
    await cluster.query_json("terminate", "ledger")
    await cluster.deploy_name("ledger", module, "--shard", 2)
    keyed_roots = await asyncio.to_thread(open_keyed_session)
    end_s = time.monotonic() + options.duration_s

    async def run_keyed_client():
        completed = []
        while time.monotonic() < end_s:
            completed.append(create_request("keyed", ["relay"] * 9 + ["defer"]))
            for request in (completed[-1], generator.choice(completed)):
                record_response(request, await asyncio.to_thread(call_with_key, keyed_roots, request))
            request = generator.choice(former_requests)
            record["moved_repeats"].append(
                [request["id"], await asyncio.to_thread(call_with_key, keyed_roots, request)]
            )
            await asyncio.sleep(0.05)

    async def send_http(request):
        path = f"components/a{request['actor']}/{request['verb']}/{request['method']}"
        status, body = await http.send_until_answered(path, request["arguments"], request["id"], 2)
        record_response(request, ["ok", body["result"]] if status == 200 else ["error", body])

    async def run_http_client():
        completed = []
        while time.monotonic() < end_s:
            completed.append(request := create_request("http"))
            await asyncio.gather(*(send_http(request) for _ in range(generator.choice([1, 1, 2]))))
            if generator.random() < 0.2:
                await send_http(generator.choice(completed))
            await asyncio.sleep(0.05)

    async def await_result(request, pending):
        try:
            record_response(request, ["ok", await pending])
        except errors.VatworkError as error:
            record_response(request, describe_error(error))

    stream_client = Client(cluster.config_path)

    async def run_stream_client(index):
        session = await asyncio.to_thread(stream_client.open_session, shard=index + 1, sheds_load=False)
        roots, tasks = [await asyncio.to_thread(session.import_name, f"a{actor}") for actor in ACTORS], set()
        while time.monotonic() < end_s:
            tasks = {task for task in tasks if not task.done()}
            for _ in range(3 * (len(tasks) < 100)):
                request = create_request(f"stream{index}")
                pending = roots[request["actor"]].start_call(request["method"], **request["arguments"])
                tasks.add(asyncio.create_task(await_result(request, pending)))
            await asyncio.sleep(0.06)
        await asyncio.gather(*tasks)

    async def run_upgrades(actor):
        while time.monotonic() < end_s:
            await asyncio.sleep(generator.random() * 4)
            upgrade = {"id": f"u{next(sequences)}", "must_fail": generator.random() < 0.25}
            result = await cluster.run_command("upgrade", f"a{actor}", module, json.dumps(upgrade), "--timeout", 100)
            record["upgrades"].append(dict(upgrade, exit_code=result.exit_code, error=result.stderr))

    async def run_faults():
        for kind in itertools.cycle(generator.sample(FAULTS, len(FAULTS))):
            await asyncio.sleep(generator.uniform(2, 4.5))
            if options.control or time.monotonic() > end_s:
                return
            node, *others = generator.sample(cluster.nodes, len(cluster.nodes))
            stopped = {"kill": [node], "term": [node], "kill-all": cluster.nodes}.get(kind, [])
            paused = {"pause": [node], "pause-two": [node, others[0]]}.get(kind, [])
            record["faults"].append(kind)
            for target in paused:
                cluster.pause_node(target)
            if kind in ("partition", "one-way"):
                cluster.block_directions(list_directions([node], others, kind == "partition"))
            for target in stopped:
                await cluster.stop_node(target, signal.SIGTERM if kind == "term" else signal.SIGKILL)
            await asyncio.sleep(generator.uniform(0.5, 4))
            cluster.block_directions([])
            for target in paused:
                cluster.resume_node(target)
            for target in stopped:
                cluster.start_node(target)

    clients = [run_http_client() for _ in range(8)] + [run_keyed_client() for _ in range(3)]
    clients += [*map(run_stream_client, range(3)), *map(run_upgrades, ACTORS), run_faults()]
    await asyncio.wait_for(asyncio.gather(*clients), options.duration_s + 110)
    record["logs"], progress_s = [[] for _ in ACTORS], time.monotonic()
    while time.monotonic() - progress_s < 12:
        await asyncio.sleep(2)
        for actor, log in enumerate(record["logs"]):
            while page := await http.call_method(f"a{actor}", "read_events", start_index=len(log)):
                log += page
                progress_s = time.monotonic()
    record["letters"] = [await cluster.query_json("dead-letters", f"a{actor}") for actor in ACTORS]
    components = await cluster.query_json("list", "--all")
    actor_ids = [stream_client.resolve_name(f"a{actor}") for actor in ACTORS]
    record["contracts_with_letters"] = [
        item["component"] for item in components if item["dead_letter_count"] and item["component"] not in actor_ids
    ]
    record["request_indexes"] = {
        event[1]: index for log in record["logs"] for index, event in enumerate(log) if event[0] == "request"
    }
    await http.close()
    return record


async def judge_run():
    module = support.build_module("trader.rs")
    if options.output_directory:
        options.output_directory.mkdir(parents=True, exist_ok=True)
    async with support.start_cluster(
        options.node_count, (), options.output_directory, shard_count=3, has_proxy=True
    ) as cluster:
        record = await record_history(cluster, module)
        if options.output_directory:
            (options.output_directory / "record.json").write_text(json.dumps(record))
        violations, counts = check_record(record)
        if (recount := await cluster.run_command("recount")).exit_code:
            violations.append(("recount", recount.stdout[-500:] + recount.stderr))
        for node in cluster.nodes:
            if not cluster.is_running(node) or "panicked at" in cluster.get_log_path(node).read_text():
                violations.append(("crash", f"node={node}"))
    for kind in {kind for kind, _ in violations}:
        print("VIOLATION", kind, [detail[:400] for other, detail in violations if other == kind][:4])
    print(f"requests={len(record['requests'])} events={sum(map(len, record['logs']))} {dict(sorted(counts.items()))}")
    print(f"faults={len(record['faults'])} {dict(Counter(record['faults']))}")
    planted_count, missed = list_missed_errors(record)
    print(f"planted={planted_count} missed={missed}")
    if missed and not violations:
        raise RuntimeError(f"the checker missed planted errors: {missed}")
    return bool(violations), f"seed={options.seed} violations={dict(Counter(kind for kind, _ in violations))}"


support.run_and_exit(judge_run)
