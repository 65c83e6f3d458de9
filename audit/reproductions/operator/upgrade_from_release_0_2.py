# test: manual requires=release-0.2 crash-loop load restore-interrupted
# test: manual requires=release-0.2 node-by-node downgrade
# test: manual requires=release-0.2 restore-failover load
# test: manual requires=release-0.2 stop-all downgrade
"""Carries every kind of in-flight state from release 0.2 through a sequence of operator procedures, under load.

The state: queued and pipelined messages, pending promises, timers, monitors, dead letters, spawns, a hub's rejections,
sessions with references, idempotency keys, tokens, and one completed and one interrupted rollout.
The arguments are the procedures, in order:

`stop-all`, `kill-all`: stops every node with SIGTERM or SIGKILL, and starts the current binary.
`node-by-node`: restarts the nodes in turn with the current binary. `--slow` waits until replicas have moved.
`crash-loop`: as `kill-all`, and kills nodes at random while they start and convert their rows.
`downgrade`: starts one node with release 0.2, which must exit with status 1.
`restore`, `restore-interrupted`, `restore-failover`: restores a backup into a new cluster of the current binary.
`load`, `recount`: starts more traffic between components; checks every reference count.

`--control` starts from the current binary. `--plant` discards one dead letter, so the check must fail.
"""

import concurrent.futures
import contextlib
import http.client
import itertools
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

from support import BINARY, IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until
from support import create_root_reference as root
from vatwork import Client

FIRST_BINARY = BINARY if IS_CONTROL else Path(os.environ["VATWORK_0_2_BINARY"])
WORKER_COUNT = 6
SHARDS = {"a": 1, "b": 2, "c": 3, "suspended": 2, "failing": 3, "hub": 1, "exited": 1, "monitored": 2, "local": 2}
RESULT_BYTES = 9000


def create_state(cluster, modules):
    call = cluster.call_method
    for name, shard in SHARDS.items():
        cluster.query_json("deploy", name, modules[0], "--shard", shard)
    call("failing", "monitor_peer", target=root("exited"))
    call("failing", "set_timers", count=5, delay_ms=3000, byte_count=20_000)
    call("failing", "set_failing", is_failing=True)
    call("failing", "send_items", target=root("a"), stream="failing>a", count=5, byte_count=70_000, is_call=True)
    call("suspended", "monitor_peer", target=root("exited"))
    call("suspended", "set_timers", count=5, delay_ms=3000, byte_count=20_000)
    call("suspended", "await_results", target=root("hub"), count=50, is_durable=False, byte_count=RESULT_BYTES)
    call("suspended", "await_results", target=root("c"), count=50, is_durable=True, byte_count=RESULT_BYTES)
    cluster.query_json("suspend", "suspended")
    call("c", "release_held", count=25, byte_count=RESULT_BYTES)
    for sender in ("a", "b", "c", "local", "exited"):
        call(sender, "store_blobs", count=4, byte_count=150_000)
        for target in ("suspended", "failing"):
            call(sender, "give_objects", target=root(target), count=20)
            call(
                sender,
                "send_items",
                target=root(target),
                stream=f"{sender}>{target}",
                count=100,
                byte_count=10,
                is_call=False,
            )
            call(
                sender,
                "send_items",
                target=root(target),
                stream=f"{sender}>{target}",
                count=3,
                byte_count=140_000,
                is_call=False,
            )
        if sender != "exited":
            call(
                sender,
                "send_items",
                target=root("suspended"),
                stream=f"{sender}>suspended",
                count=10,
                byte_count=6000,
                is_call=True,
            )
            call(sender, "give_resolver", target=root("suspended"))
            call(
                sender,
                "pipeline_items",
                target=root("hub"),
                stream=f"{sender}-pipelined>hub",
                count=20,
                byte_count=5000,
            )
            call(sender, "await_results", target=root("hub"), count=50, is_durable=True, byte_count=RESULT_BYTES)
            call(sender, "monitor_peer", target=root("monitored"))
            call(sender, "set_timers", count=10, delay_ms=12_000, byte_count=6000)
            for _ in range(3):
                call(sender, "await_results", target=root("hub"), count=1500, is_durable=False, byte_count=RESULT_BYTES)
                call("hub", "give_objects", target=root(sender), count=1500)
    call("exited", "send_entries", target=root("suspended"), entries=["last"], exits=True)
    for index in range(20):
        body = {"entry": f"client {index}", "padding": "x" * (index % 2 * 50_000)}
        assert cluster.send_http("/v1/components/suspended/send/record_entry", body, key=f"send-{index}")[0] < 300
        assert cluster.send_http("/v1/components/a/call/record_entry", body, key=f"call-{index}") == (
            200,
            {"result": index + 1},
        )


def start_load(cluster, modules, tag):
    call = cluster.call_method
    module = cluster.query_json("upload", modules[0])["module"]
    for sender, target in (("a", "b"), ("b", "c"), ("c", "a")):
        call(
            sender,
            "start_stream",
            target=root(target),
            stream=f"{sender}{tag}-small>{target}",
            count=40,
            byte_count=20,
            is_call=True,
            round_count=60,
        )
        call(
            sender,
            "start_stream",
            target=root(target),
            stream=f"{sender}{tag}-large>{target}",
            count=1,
            byte_count=200_000,
            is_call=sender == "a",
            round_count=60,
        )
    cluster.query_json(
        "call", "b", "spawn_children", {"spawner": {"$ref": "spawner"}, "module": module, "count": 200}, "--one-way"
    )
    cluster.query_json("upgrade", "hub", modules[2 - call("hub", "get_version")])


def list_problems(cluster):
    counters = {name: cluster.get_counters(name) for name in SHARDS if name not in ("exited", "monitored")}
    sent_counts = {"exited>suspended": 103, "exited>failing": 103}
    problems = []
    for name, values in counters.items():
        sent_counts |= {key[5:]: count for key, count in values.items() if key.startswith("sent:")}
        problems += [f"{name}: {key}={count}" for key, count in values.items() if key.startswith("violation")]
        problems += [
            f"{name}: {key}={count}"
            for key, count in values.items()
            if key.startswith("outcome") and key[8:].lower() not in ("fulfilled", "upgraded")
        ]
        for first, second in (("watched", "notified"), ("timers_set", "timers_fired"), ("spawns_requested", "spawned")):
            if values.get(first) != values.get(second):
                problems.append(f"{name}: {first}={values.get(first)} {second}={values.get(second)}")
    for stream, count in sent_counts.items():
        if (received_count := counters[stream.split(">")[1]].get(f"received:{stream}")) != count:
            problems.append(f"stream={stream} sent_count={count} received_count={received_count}")
    return problems


class Writers:
    """Appends to the log of `ledger` over HTTP with keys, and over gRPC in one session, until it is stopped."""

    def __init__(self, cluster, prefix):
        self.cluster, self.is_stopping, self.log_lengths = cluster, threading.Event(), {}
        self.pool = concurrent.futures.ThreadPoolExecutor()
        self.tasks = [self.pool.submit(self.write_http, f"{prefix}-http-{index}") for index in range(3)]
        self.tasks.append(self.pool.submit(self.write_grpc, f"{prefix}-grpc"))

    def write_http(self, writer):
        for index in itertools.count():
            entry, status, deadline = f"{writer} {index}", 0, time.monotonic() + 150
            while status in (0, 429, 503) and time.monotonic() < deadline:
                time.sleep(0.04)
                try:
                    path, node = "/v1/components/ledger/call/record_entry", random.choice(self.cluster.nodes)
                    status, body = self.cluster.send_http(path, {"entry": entry}, entry, node=node, timeout_s=3)
                except (OSError, http.client.HTTPException) as error:
                    status, body = 0, error
            assert status == 200, f"entry={entry} status={status} body={body}"
            self.log_lengths[entry] = body["result"]
            if self.is_stopping.is_set():
                return

    def write_grpc(self, writer):
        with Client(self.cluster.config_path) as client, client.open_session(shard=1, sheds_load=False) as session:
            ledger, indices = session.import_name("ledger"), itertools.count()
            while not self.is_stopping.wait(0.1):
                entries = [f"{writer} {next(indices)}" for _ in range(5)]
                calls = [ledger.start_call("record_entry", entry=entry) for entry in entries]
                for entry, call in zip(entries, calls, strict=True):
                    self.log_lengths[entry] = call.wait_for_result(150)

    def stop_writing(self):
        """Returns the result of each call."""
        self.is_stopping.set()
        for task in self.tasks:
            task.result()
        return self.log_lengths


def check_ledger(cluster, log_lengths):
    log = cluster.call_method("ledger", "get_log")
    problems = [f"ledger: entry={entry} length={n}" for entry, n in log_lengths.items() if log[n - 1 : n] != [entry]]
    if len(log) != len(log_lengths):
        problems.append(f"ledger: entry_count={len(log)} call_count={len(log_lengths)}")
    counters = {}
    for writer, index in map(str.split, log):
        if next(counters.setdefault(writer, itertools.count())) != int(index):
            problems.append(f"ledger: writer={writer} index={index} is out of order")
    print(f"ledger: call_count={len(log_lengths)}")
    return problems[:10]


def start_rollouts(cluster, modules):
    """Completes rollout 1, and kills the command of rollout 2 in its soak."""
    for group, index in itertools.product((1, 2), range(WORKER_COUNT)):
        cluster.query_json("deploy", f"worker-{group}-{index}", modules[0], "--label", f"group={group}")
    cluster.query_json("rollout", "start", modules[1], "--label", "group=1", "--canary", 0)
    process = cluster.start_command("rollout", "start", modules[1], "--label", "group=2", "--canary", 2, "--soak", "4s")
    assert wait_until(lambda: "soaking" in cluster.run_command("rollout", "status", 2).stdout, 30, 0.05)
    process.kill()


def list_versions(cluster, group):
    return [cluster.call_method(f"worker-{group}-{index}", "get_version") for index in range(WORKER_COUNT)]


def check_rollouts(cluster):
    problems = []
    for command, group, version in (("resume", 2, 2), ("rollback", 2, 1), ("rollback", 1, 1)):
        process = cluster.start_command("rollout", command, group)
        while process.poll() is None:
            list_versions(cluster, group)  # A soak needs deliveries.
        versions = list_versions(cluster, group)
        if process.returncode != 0 or versions != [version] * WORKER_COUNT:
            problems.append(f"rollout {command} {group}: versions={versions} {process.communicate()}")
    version = cluster.call_method("hub", "get_version")
    result = cluster.run_command("rollback", "hub")
    if result.returncode != 0 or cluster.call_method("hub", "get_version") == version:
        problems.append(f"rollback of the hub: {result}")
    return problems


class ClientState:
    """Tokens, sessions and keys that the first cluster issued."""

    KEYED_CALL = ("call", "b", "record_entry", {"entry": "keyed"}, "--idempotency-key", "first")
    PENDING_REQUEST = ("/v1/components/c/call/hold_result", {"is_durable": True}, "pending")

    def __init__(self, cluster):
        self.token, self.revoked_token = (self.create_token(cluster, label) for label in ("web", "revoked"))
        token_id = next(entry["id"] for entry in cluster.query_json("token", "list") if entry["label"] == "revoked")
        cluster.query_json("token", "revoke", token_id)
        self.path = "/v1/sessions/" + cluster.send_http("/v1/sessions", {}, token=self.token)[1]["session"]
        self.reference = self.import_root(cluster, "a")
        self.responses = self.send_keyed_requests(cluster)
        with contextlib.suppress(TimeoutError):
            cluster.send_http(*self.PENDING_REQUEST, timeout_s=1)

    @staticmethod
    def create_token(cluster, label):
        return cluster.run_command("token", "create", label, "--root", "a", "--root", "b").stdout

    def import_root(self, cluster, name):
        return cluster.send_http(f"{self.path}/import/{name}", token=self.token)[1]["result"]["$ref"]

    def send_keyed_requests(self, cluster):
        response = cluster.send_http("/v1/components/b/call/record_entry", {"entry": "web"}, "web", self.token)
        return response, cluster.query_json(*self.KEYED_CALL)

    def list_problems(self, cluster, is_restored):
        problems = []
        if cluster.send_http("/v1/components/a/call/get_version", token=self.revoked_token)[0] != 401:
            problems.append("the revoked token is valid")
        if is_restored:
            self.token = self.create_token(cluster, "web")
        else:
            reference = self.import_root(cluster, "b")
            response = cluster.send_http(f"{self.path}/references/{self.reference}/call/get_log", token=self.token)
            if reference == self.reference or response != (200, {"result": cluster.call_method("a", "get_log")}):
                problems.append(f"session: references={self.reference, reference} response={response}")
        if (responses := self.send_keyed_requests(cluster)) != self.responses:
            problems.append(f"repeated keys: responses={responses} expected={self.responses}")
        if (status := cluster.send_http(*self.PENDING_REQUEST)[0]) != 200:
            problems.append(f"repeated pending key: status={status}")
        return problems


def upgrade_binary(cluster, step):
    cluster.binary = BINARY
    if step == "node-by-node":
        for node in random.sample(cluster.nodes, len(cluster.nodes)):
            cluster.stop_nodes([node], random.choice([signal.SIGTERM, signal.SIGKILL]))
            cluster.start_node(node)
            time.sleep(24 if "--slow" in sys.argv else random.uniform(0, 3))
        return cluster.wait_until_healthy()
    cluster.stop_nodes(stop_signal=signal.SIGTERM if step == "stop-all" else signal.SIGKILL)
    for _ in range(10 if step == "crash-loop" else 0):
        for node in set(cluster.nodes) - set(cluster.processes):
            cluster.start_node(node)
        time.sleep(random.uniform(0.05, 1.5))
        cluster.stop_nodes(random.sample(cluster.nodes, random.randint(1, len(cluster.nodes))))
    cluster.stop_nodes()
    cluster.start_nodes()


def attempt_downgrade(cluster):
    node = random.choice(cluster.nodes)
    cluster.stop_nodes([node])
    cluster.binary = FIRST_BINARY
    cluster.start_node(node)
    exit_code = wait_until(lambda: cluster.list_exited_nodes().get(node), 15)
    cluster.stop_nodes([node])
    cluster.binary = BINARY
    cluster.start_node(node)
    cluster.wait_until_healthy()
    return [] if exit_code == 1 or IS_CONTROL else [f"downgrade: exit_code={exit_code}"]


def restore_into_new_cluster(cluster, step):
    archive = cluster.root / "cluster.backup"
    cluster.query_json("backup", archive, "--rate", 200)
    cluster.stop_nodes()
    node_count = 3 if step == "restore-failover" else random.choice([1, 3])
    target = Cluster(node_count=node_count, shard_count=random.choice([1, 3, 5]))
    for _ in range(0 if step == "restore" else 6):
        leader = target.get_status()["shards"][0]["leader"]
        process = target.start_command("restore", archive)
        time.sleep(random.uniform(0.05, 2))
        if step == "restore-failover":
            target.stop_nodes([leader])
            time.sleep(3)
            target.start_node(leader)
            print("restore across a failover:", *process.communicate(timeout=120))
            target.wait_until_healthy()
        else:
            process.kill()
            if random.random() < 0.5:
                target.stop_nodes()
                for node in target.nodes:
                    target.start_node(node)
                time.sleep(2)
        if process.wait() == 0:
            return target
    print(target.run_command("restore", archive))
    return target


def check_components(cluster):
    problems = []
    for index in range(20):
        body = {"entry": f"client {index}", "padding": "x" * (index % 2 * 50_000)}
        responses = [
            cluster.send_http(f"/v1/components/{name}/{verb}/record_entry", body, key=f"{verb}-{index}")
            for name, verb in (("suspended", "send"), ("a", "call"))
        ]
        if responses[0][0] >= 300 or responses[1] != (200, {"result": index + 1}):
            problems.append(f"repeated key={index}: {responses}")
    cluster.query_json("resume", "suspended")
    cluster.query_json("terminate", "monitored")
    cluster.call_method("failing", "set_failing", is_failing=False)
    if "--plant" in sys.argv:
        cluster.query_json("dead-letters", "failing", "--discard", 50)
    cluster.query_json("dead-letters", "failing", "--redeliver-all")
    for name in ("hub", "c"):
        wait_until(
            lambda n=name: not cluster.call_method(n, "release_held", count=1000, byte_count=RESULT_BYTES), 60, 0
        )
    wait_until(lambda: not list_problems(cluster), 60, 1)
    problems += list_problems(cluster)
    log = cluster.call_method("suspended", "get_log")
    if sorted(log, key=lambda entry: "client" not in entry) != [*(f"client {i}" for i in range(20)), "last", "proof"]:
        problems.append(f"log of the suspended component: {log}")
    for name in ("a", "b", "c", "local", "failing"):
        if cluster.call_method(name, "get_log").count("proof") != 1:
            problems.append(f"{name}: proof_count is not 1")
        if name != "failing" and cluster.call_method(name, "consume_blobs") != 4:
            problems.append(f"{name}: blob_count is not 4")
    return problems


def check_counts(cluster):
    result = cluster.run_command("recount")
    return [f"recount: {result.stdout} {result.stderr}"] if result.returncode else []


def run_scenario():
    steps = [argument for argument in sys.argv[1:] if not argument.startswith("--")] or ["stop-all", "downgrade"]
    modules = build_agent(BINARY)
    cluster = first_cluster = Cluster(node_count=5 if "--slow" in sys.argv else 3, binary=FIRST_BINARY)
    cluster.query_json("deploy", "ledger", modules[0], "--dedicated")
    start_rollouts(cluster, modules)
    create_state(cluster, modules)
    client_state, writers, log_lengths, problems = ClientState(cluster), Writers(cluster, 0), {}, []
    start_load(cluster, modules, 0)
    try:
        for index, step in enumerate(steps, 1):
            print(f"step={step}")
            if step.startswith("restore"):
                log_lengths |= writers.stop_writing()
                cluster = restore_into_new_cluster(cluster, step)
                writers = Writers(cluster, index)
            elif step == "load":
                start_load(cluster, modules, index)
            elif step == "recount":
                problems += check_counts(cluster)
            elif step == "downgrade":
                problems += attempt_downgrade(cluster)
            else:
                upgrade_binary(cluster, step)
        problems += check_components(cluster)
    finally:
        log_lengths |= writers.stop_writing()
    problems += check_ledger(cluster, log_lengths) + client_state.list_problems(cluster, cluster is not first_cluster)
    problems += check_rollouts(cluster) + check_counts(cluster)
    for name in SHARDS:
        cluster.run_command("terminate", name)
    time.sleep(3)
    problems += check_counts(cluster) + cluster.search_logs("panicked", "ERROR")[:5]
    print(*problems, sep="\n")
    return not problems, f"problem_count={len(problems)}"


run_reproduction(run_scenario)
