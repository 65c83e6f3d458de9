# test: manual
"""Records keyed HTTP requests and pipelined session calls under faults and schema upgrades, and checks them offline.

Each run also plants one violation of each class, and is inconclusive unless the checker reports every one.
"""

import argparse
import asyncio
import copy
import itertools
import json
import random
import re
import signal
import time
from collections import Counter, defaultdict
from pathlib import Path

import support
from vatwork import Client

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
FAULTS = ["kill", "pause", "partition", "one-way", "term", "kill-all", "kill-and-partition"]


def check_record(record):
    """Returns `(class, description)` for each violation."""
    violations, events, names = [], defaultdict(list), Counter()
    requests = {request["id"]: request for request in record["requests"]}

    def require(condition, kind, *details):
        if not condition:
            violations.append((kind, str(details)[:700]))

    for actor, log in enumerate(record["logs"]):
        current, balances, last_indexes, latest_start_s = (1, 1), Counter(), {}, 0
        for index, (kind, identity, detail, incarnation, version) in enumerate(log):
            events[identity].append((actor, kind, detail, index, incarnation, version))
            if kind == "upgrade":
                current = (current[0] + 1, version)
            require(current == (incarnation, version), "atomicity", actor, index, current)
            request = requests.get(identity)
            require(request or kind == "upgrade", "unrequested", actor, log[index])
            if kind != "request" or not request:
                continue
            arguments = request["arguments"]
            if request["method"] == "deposit":
                balances[arguments["account"]] += arguments["units"] * 100
                require(int(detail) == balances[arguments["account"]], "stored-value", request, detail)
            if request["method"] == "export_ticket":
                names[actor, detail] += 1
            if request["stream"]:
                require(last_indexes.get(request["stream"], -1) < request["sequence"], "client-order", request)
                last_indexes[request["stream"]] = request["sequence"]
            else:
                require(request.get("end_s", latest_start_s) >= latest_start_s, "client-order", request)
                latest_start_s = max(latest_start_s, request["start_s"])
        require(dict(map(tuple, record["balances"][actor])) == dict(balances), "stored-value", actor)
    for upgrade in record["upgrades"]:
        actual = [(event[4], event[5]) for event in events[upgrade["id"]]]
        # A command that reached no node must fail and have no effect.
        must_fail = upgrade["must_fail"] or upgrade["error"].startswith("error: cannot connect")
        expected = [] if must_fail else [(upgrade["incarnation"], upgrade["version"])]
        require(actual == expected and bool(upgrade["exit_code"]) == must_fail, "atomicity", upgrade, actual)
        names.update((upgrade["actor"], name) for name in re.findall("name=<(.*?)>", upgrade["error"])[:1])
    channels = defaultdict(list)
    for identity, request in requests.items():
        actor, method, arguments, responses = (request[key] for key in ("actor", "method", "arguments", "responses"))
        peer, by_kind = arguments["peer"], defaultdict(list)
        for event in events[identity]:
            by_kind[event[1]].append(event)
        require(responses, "unanswered", request)
        require(all(response == responses[0] for response in responses), "idempotency", request)
        require(request.get("reuse_kind", "conflict") == "conflict", "idempotency", request)
        expected = Counter({(actor, "request"): 1, (peer, "message"): 3 if method == "spawn_contract" else 1})
        if method == "call_peer":
            expected.update([(peer, "resolved"), (actor, "answer")])
        elif method in ("export_ticket", "spawn_contract"):
            expected.update([(peer, "answer")])
        has_exit = arguments.get("must_exit", False)
        require([event[:3] for event in by_kind["proof"]] == [(peer, "proof", "true")] * has_exit, "proof", request)
        actual = Counter(event[:2] for event in events[identity] if event[1] != "proof")
        if method == "fail_delivery":
            require(not actual and "name=<" in str(responses), "rollback", request, actual)
            names.update((actor, name) for name in re.findall("name=<(.*?)>", str(responses))[:1])
            continue
        require(actual == expected, "exactly-once", request, events[identity])
        if actual != expected:
            continue
        delivery, message = by_kind["request"][0], by_kind["message"][0]
        result = [delivery[3], int(delivery[2])] if method == "deposit" else [delivery[3]]
        require(responses[:1] == [[200, None if request["verb"] == "send" else result]], "response", request, result)
        answer = f"ok {identity}"
        if method == "call_peer" and not arguments["is_durable"] and by_kind["resolved"][0][4] != message[4]:
            answer = f"upgraded {message[4]}"
        for event in by_kind["answer"]:
            require(event[2] == answer, "marker" if method == "call_peer" else "answer", request, event, answer)
        if method == "spawn_contract":
            require([event[2] for event in by_kind["message"]] == ["0", "1", "2"], "sender-order", events[identity])
            require(not by_kind["proof"] or events[identity][-1 - (actor > peer)][1] == "proof", "proof-order", request)
        else:
            channels[actor, peer].append((delivery[3], message[3]))
    for channel, pairs in channels.items():
        require(sorted(pairs) == sorted(pairs, key=lambda pair: pair[1]), "sender-order", channel)
    require(max(names.values(), default=0) <= 1, "name-reuse", names.most_common(3))
    return violations


def list_missed_mutations(record):
    """Plants one violation at a time, and returns the number planted and those that the checker did not report."""
    requests = {request["id"]: request for request in record["requests"]}

    def find_events(kind, method=None, prefix="", stream=None):
        for actor, log in enumerate(record["logs"]):
            matches = [
                (actor, index)
                for index, event in enumerate(log)
                if event[0] == kind
                and event[2].startswith(prefix)
                and (not method or requests[event[1]]["method"] == method)
                and (not stream or requests[event[1]]["stream"] == stream)
            ]
            if len(matches) > 1:
                return matches
        raise LookupError(f"no two events have kind={kind} method={method} prefix={prefix}")

    def get_event(position):
        return record["logs"][position[0]][position[1]]

    def replace_field(position, field_index, value):
        event = list(get_event(position))
        event[field_index] = value
        return {position: event}

    def swap_events(first, second):
        return {first: get_event(second), second: get_event(first)}

    messages, tickets = find_events("message", "deposit"), find_events("request", "export_ticket")
    sender = requests[get_event(messages[0])[1]]["actor"]
    successor = next(position for position in messages[1:] if requests[get_event(position)[1]]["actor"] == sender)
    proof = find_events("proof")[0]
    answer_index = next(i for i, e in enumerate(record["logs"][proof[0]]) if e[:2] == ["answer", get_event(proof)[1]])
    mutations = [
        ("exactly-once", replace_field(messages[0], 0, "lost")),
        ("exactly-once", {(messages[0][0], len(record["logs"][messages[0][0]])): get_event(messages[0])}),
        ("sender-order", swap_events(messages[0], successor)),
        ("client-order", swap_events(*find_events("request", stream="stream0")[:2])),
        ("name-reuse", replace_field(tickets[1], 2, get_event(tickets[0])[2])),
        ("marker", replace_field(find_events("answer", "call_peer", "upgraded")[0], 2, "upgraded 9999")),
        ("atomicity", replace_field(messages[-1], 4, 3)),
        ("proof", replace_field(messages[0], 0, "proof")),
        ("proof-order", swap_events(proof, (proof[0], answer_index))),
        ("stored-value", replace_field(find_events("request", "deposit")[-1], 2, "7")),
        ("idempotency", {}),
    ]
    baseline, missed = Counter(kind for kind, _ in check_record(record)), []
    for kind, changes in mutations:
        mutated = dict(record, logs=[list(log) for log in record["logs"]], requests=list(record["requests"]))
        for (actor, index), event in changes.items():
            mutated["logs"][actor][index : index + 1] = [event]
        if not changes:
            mutated["requests"][0] = copy.deepcopy(mutated["requests"][0])
            mutated["requests"][0]["responses"].append([200, [-1]])
        if Counter(kind for kind, _ in check_record(mutated))[kind] <= baseline[kind]:
            missed.append(kind)
    return len(mutations), missed


async def record_history(cluster, modules):
    http, record = HttpClient(cluster), {"requests": [], "upgrades": [], "faults": []}
    sequences = itertools.count()
    module_hash = (await cluster.run_command("upload", modules[0])).stdout.strip()
    await cluster.run_command("upload", modules[1])
    for actor in ACTORS:
        await cluster.query_json("deploy", f"a{actor}", modules[0], "--shard", actor % 3 + 1)
    peers = [{"$ref": f"root:a{actor}"} for actor in ACTORS]
    for actor in ACTORS:
        arguments = json.dumps({"peers": peers, "spawner": [{"$ref": "spawner"}, module_hash]})
        await cluster.query_json("call", f"a{actor}", "configure", arguments)
    end_s = time.monotonic() + options.duration_s

    def create_request(stream=None):
        weights = [50, 0 if stream else 5, 25, 15, 2]
        method = generator.choices(
            ["deposit", "fail_delivery", "call_peer", "export_ticket", "spawn_contract"], weights
        )[0]
        sequence, delay_ms, flag = next(sequences), generator.randrange(1500), generator.random() < 0.5
        arguments = {"id": f"r{sequence}", "peer": generator.choice(ACTORS)} | {
            "deposit": {"account": generator.randrange(1000), "units": generator.randrange(1, 50)},
            "call_peer": {"is_durable": flag, "delay_ms": delay_ms},
            "export_ticket": {"delay_ms": delay_ms},
            "spawn_contract": {"must_exit": generator.random() < 0.75},
        }.get(method, {})
        request = {"id": arguments["id"], "sequence": sequence, "stream": stream, "actor": generator.choice(ACTORS)}
        request.update(method=method, arguments=arguments, responses=[], start_s=time.monotonic())
        request["verb"] = "send" if method == "deposit" and flag and not stream else "call"
        record["requests"].append(request)
        return request

    async def send_request(request, **changes):
        path = f"components/a{request['actor']}/{request['verb']}/{request['method']}"
        status, body = await http.send_until_answered(path, request["arguments"] | changes, request["id"], 2)
        if changes:
            request["reuse_kind"] = body.get("error", {}).get("kind")
        else:
            request["responses"].append([status, body["result"] if status == 200 else body["error"]])
            request.setdefault("end_s", time.monotonic())

    async def run_http_client():
        completed = []
        while time.monotonic() < end_s:
            request = create_request()
            await asyncio.gather(*(send_request(request) for _ in range(generator.choice([1, 1, 2]))))
            completed.append(request)
            if generator.random() < 0.2:
                await send_request(generator.choice(completed), **generator.choice([{}, {}, {"id": "other"}]))
            await asyncio.sleep(0.03)

    async def await_result(request, pending):
        try:
            request["responses"].append([200, list(await pending)])
        except Exception as error:
            request["responses"].append([0, repr(error)])

    async def run_stream_client(index):
        session = await asyncio.to_thread(Client(cluster.config_path).open_session, shard=index + 1, sheds_load=False)
        roots = [await asyncio.to_thread(session.import_name, f"a{actor}") for actor in ACTORS]
        tasks = set()
        while time.monotonic() < end_s:
            tasks = {task for task in tasks if not task.done()}
            for _ in range(5 * (len(tasks) < 200)):
                request = create_request(f"stream{index}")
                pending = roots[request["actor"]].start_call(request["method"], **request["arguments"])
                tasks.add(asyncio.create_task(await_result(request, pending)))
            await asyncio.sleep(0.04)
        await asyncio.gather(*tasks)

    async def run_upgrades(actor):
        incarnation, current_version = 1, 1
        while time.monotonic() < end_s:
            await asyncio.sleep(generator.random() * 3)
            version = 2 if end_s - time.monotonic() < options.duration_s * (0.8 - 0.15 * actor) else 1
            upgrade = {"id": f"u{next(sequences)}", "must_fail": generator.random() < 0.25}
            flags = ["--timeout", 90, "--expected-incarnation", incarnation]
            result = await cluster.run_command(
                "upgrade", f"a{actor}", modules[version - 1], json.dumps(upgrade), *flags
            )
            upgrade.update(actor=actor, version=version, incarnation=incarnation + 1)
            record["upgrades"].append(dict(upgrade, exit_code=result.exit_code, error=result.stderr))
            if result.exit_code == 0:
                if version > current_version and actor % 2:
                    while (migration := await cluster.run_command("migrate", f"a{actor}", "--timeout", 90)).exit_code:
                        if not migration.stderr.startswith("error: cannot connect"):
                            raise RuntimeError(f"migrate of actor={actor} failed: {migration.stderr}")
                        await asyncio.sleep(0.5)
                incarnation, current_version = incarnation + 1, version

    async def run_faults():
        for kind in itertools.cycle(generator.sample(FAULTS, len(FAULTS))):
            await asyncio.sleep(generator.uniform(1.5, 4))
            if options.control or time.monotonic() > end_s:
                return
            node, second_node = generator.sample(cluster.nodes, 2)
            others = [other for other in cluster.nodes if other != node]
            stopped = {"kill": [node], "term": [node], "kill-all": cluster.nodes, "kill-and-partition": [second_node]}
            record["faults"].append(kind)
            if kind == "pause":
                cluster.pause_node(node)
            elif "partition" in kind or kind == "one-way":
                cluster.block_directions(list_directions([node], others, kind != "one-way"))
            for target in stopped.get(kind, []):
                await cluster.stop_node(target, signal.SIGTERM if kind == "term" else signal.SIGKILL)
            await asyncio.sleep(generator.uniform(0.3, 3))
            cluster.resume_node(node)
            cluster.block_directions([])
            for target in stopped.get(kind, []):
                cluster.start_node(target)

    clients = [run_http_client() for _ in range(10)] + [run_stream_client(index) for index in range(3)]
    await asyncio.wait_for(asyncio.gather(*clients, *map(run_upgrades, ACTORS), run_faults()), options.duration_s + 100)
    record["logs"], progress_s = [[] for _ in ACTORS], time.monotonic()
    while time.monotonic() - progress_s < 30:
        await asyncio.sleep(2)
        for actor, log in enumerate(record["logs"]):
            while page := await http.call_method(f"a{actor}", "read_events", start_index=len(log)):
                log += page
                progress_s = time.monotonic()
        record["balances"] = [await http.call_method(f"a{actor}", "list_balances") for actor in ACTORS]
        if time.monotonic() - progress_s > 4 and not check_record(record):
            break
    await http.close()
    return record


async def judge_run():
    modules = [support.build_module("event_log.rs"), support.build_module("event_log.rs", "v2")]
    if options.output_directory:
        options.output_directory.mkdir(parents=True, exist_ok=True)
    async with support.start_cluster(
        options.node_count, (), options.output_directory, shard_count=3, has_proxy=True
    ) as cluster:
        record = await record_history(cluster, modules)
        violations = check_record(record)
        if (recount := await cluster.run_command("recount")).exit_code:
            violations.append(("recount", recount.stdout[-500:] + recount.stderr))
        for node in cluster.nodes:
            if not cluster.is_running(node) or "panicked at" in cluster.get_log_path(node).read_text():
                violations.append(("crash", f"node={node}"))
    if options.output_directory:
        (options.output_directory / "record.json").write_text(json.dumps(record))
    for violation in violations[:10]:
        print("VIOLATION", *violation)
    events = Counter(
        event[0] + "-upgraded" * event[2].startswith("upgraded") for log in record["logs"] for event in log
    )
    repeat_count = sum(len(request["responses"]) - 1 for request in record["requests"])
    print(f"requests={len(record['requests'])} repeats={repeat_count} upgrades={len(record['upgrades'])} {events}")
    print(f"faults={len(record['faults'])} {Counter(record['faults'])}")
    planted_count, missed = list_missed_mutations(record)
    print(f"planted={planted_count} missed={missed}")
    if missed and not violations:
        raise RuntimeError(f"the checker missed planted violations: {missed}")
    return bool(violations), f"seed={options.seed} violations={dict(Counter(kind for kind, _ in violations))}"


support.run_and_exit(judge_run)
