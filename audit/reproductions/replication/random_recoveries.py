# test: manual repeated kill
# test: manual repeated pause
# test: manual repeated partition
# test: manual interrupted control
# test: manual interrupted shard
# test: manual outage 7 3
# test: manual expired
# test: manual revocation
# test: manual requires=release-0.3 forced wiped
# test: manual requires=release-0.3 forced diverged
# test: manual requires=release-0.3 forced down
"""Recoveries, control outages and revocations while a client of each node writes to every shard.

No acknowledged write may be lost, except those of lost nodes that docs/limits.md allows. No reference name
may repeat, and no monitor may fire. The first argument selects a function of `SCENARIOS`. `SEED` selects the choices.
"""

import asyncio
import itertools
import json
import math
import os
import random
import signal
import sys
import time
from collections import Counter
from pathlib import Path

from harness import BINARY, PromiseViolation, log_event, print_status, require_healthy, run_reproduction, wait_until

from audit.builds import compile_module
from audit.cluster import CLIENT_PORT, SMALL_CONTROL_GROUP, Cluster, open_temporary_cluster
from audit.faults import list_directions
from audit.http_client import HttpClient

MODULE_SOURCE = """
//! Appends each operation to a durable log, issues a reference name for it, and monitors a peer.

use vatwork_sdk::prelude::*;

#[data]
pub struct Ticket {}

#[object]
impl Ticket {}

#[data]
#[derive(Default)]
pub struct NameLog {
    operations: Map<u64, String>,
    proof_count: u64,
}

#[object]
impl NameLog {
    pub fn monitor_peer(&mut self, peer: NameLogRef) {
        peer.monitor().watch(Self::handlers().count_proof());
    }

    #[handler]
    fn count_proof(&mut self, proof: Outcome<Termination>) {
        self.proof_count += u64::from(proof.is_ok());
    }

    /// Returns the log index and a new reference name.
    pub fn append_operation(&mut self, id: String) -> (u64, String) {
        let index = self.operations.len();
        self.operations.insert(&index, id);
        (index, Ticket {}.export().get_local_name().to_string())
    }

    /// Returns the log and the number of termination proofs.
    pub fn read_state(&self) -> (Vec<String>, u64) {
        (self.operations.range(0..u64::MAX).map(|(_, id)| id).collect(), self.proof_count)
    }
}

component!(NameLog, Ticket);
"""
generator = random.Random(int(os.environ.get("SEED", 1)))


class Workload:
    def __init__(self, cluster):
        self.cluster, self.http = cluster, HttpClient(cluster)
        self.names, self.writes, self.tasks, self.violations = {}, [], [], []
        self.lost_node_clients, self.counter, self.is_paused = {}, itertools.count(), False

    async def deploy_logs(self, node_count, module):
        for entry in (await self.cluster.list_shards())[1:]:
            name = self.names[entry["shard"]] = f"log-{entry['shard']}"
            await self.cluster.query_json("deploy", name, module, "--shard", entry["shard"])
        for name, peer in itertools.permutations(self.names.values(), 2):
            await self.cluster.query_json("call", name, "monitor_peer", json.dumps({"peer": {"$ref": f"root:{peer}"}}))
        self.tasks = [
            asyncio.create_task(self.run_client(node, shard))
            for node in range(1, node_count + 1)
            for shard in self.names
        ]
        await self.require_progress("after the deployment")

    async def run_client(self, node, shard):
        while True:
            await asyncio.sleep(0.3)
            if self.is_paused:
                continue
            write = {"id": f"op{next(self.counter)}", "node": node, "shard": shard, "start_s": time.monotonic()}
            path = f"components/{self.names[shard]}/call/append_operation"
            http = self.lost_node_clients.get(node, self.http)
            status, response = await http.send_once(path, {"id": write["id"]}, write["id"], 3, node)
            if status == 200:
                self.writes.append({**write, "end_s": time.monotonic(), "result": response["result"]})

    def count_writes(self, start_s, nodes=None):
        writes = (write for write in self.writes if write["start_s"] > start_s)
        return Counter(write["shard"] for write in writes if nodes is None or write["node"] in nodes)

    async def require_progress(self, description):
        start_s = time.monotonic()

        async def has_progress():
            counts = self.count_writes(start_s)
            return all(counts[shard] >= 5 for shard in self.names)

        if not await wait_until(has_progress, 90):
            await print_status(self.cluster)
            raise PromiseViolation(f"no progress {description}: write_counts={self.count_writes(start_s)}")
        log_event(f"every shard serves {time.monotonic() - start_s:.1f} s {description}")

    async def lose_nodes(self, nodes, fault):
        """Every replica has every acknowledged write at the time of the fault, which is returned."""
        self.is_paused = True
        await asyncio.sleep(4)
        log_event(f"{fault=} for {nodes=}")
        for node in nodes:
            self.lost_node_clients[node] = HttpClient(self.cluster, self.cluster.token)
            if fault == "kill":
                await self.cluster.stop_node(node)
            elif fault == "pause":
                self.cluster.pause_node(node)
        self.cluster.nodes = [node for node in self.cluster.nodes if node not in nodes]
        self.cluster.block_directions(list_directions(list(self.lost_node_clients), self.cluster.nodes))
        self.write_endpoints()
        self.is_paused = False
        return time.monotonic()

    def write_endpoints(self):
        text = self.cluster.config_path.read_text()
        endpoints = json.dumps([f"{self.cluster.get_host(node)}:{CLIENT_PORT}" for node in self.cluster.nodes])
        start = text.index("endpoints = [")
        self.cluster.config_path.write_text(
            f"{text[:start]}endpoints = {endpoints}{text[text.index(']', start) + 1 :]}"
        )

    def allow_loss(self, nodes, start_s, end_s=math.inf):
        for write in self.writes:
            if write["node"] in nodes and start_s < write["start_s"] < end_s:
                write["may_be_lost"] = True

    async def return_nodes(self, nodes):
        """The nodes first reach only each other, and then every node. Returns the time of that change."""
        start_s = time.monotonic()
        self.cluster.block_directions(list_directions(list(self.lost_node_clients), self.cluster.nodes))
        for node in nodes:
            self.cluster.resume_node(node)
            if not self.cluster.is_running(node):
                self.cluster.start_node(node)
        await asyncio.sleep(10)
        self.cluster.block_directions([])
        isolation_end_s = time.monotonic()
        await asyncio.sleep(6)
        log_event(f"returned {nodes=} acknowledged write_counts={self.count_writes(start_s, nodes)}")
        return isolation_end_s

    async def verify_history(self):
        await self.require_progress("before the final check")
        await self.stop_clients()
        for shard, name in self.names.items():
            log, proof_count = await self.cluster.query_json("call", name, "read_state")
            writes = [write for write in self.writes if write["shard"] == shard]
            lost_writes = [write for write in writes if log[write["result"][0] :][:1] != [write["id"]]]
            unexpected_writes = [write for write in lost_writes if "may_be_lost" not in write]
            repeated_names = [name for name, n in Counter(write["result"][1] for write in writes).items() if n > 1]
            log_event(f"{shard=} write_count={len(writes)} lost_count={len(lost_writes)}")
            if unexpected_writes or repeated_names or proof_count or len(log) != len(set(log)):
                self.violations.append(f"{shard=} {unexpected_writes[:2]=} {repeated_names[:2]=} {proof_count=}")
        if self.violations:
            raise PromiseViolation("; ".join(self.violations))

    async def stop_clients(self):
        for task in self.tasks:
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)
        for http in (self.http, *self.lost_node_clients.values()):
            await http.close()


async def start_workload(cluster, node_count, shard_count=3, added_count=0):
    module = await asyncio.to_thread(compile_module, cluster.binary, MODULE_SOURCE)
    await cluster.create(node_count, shard_count=shard_count, has_proxy=True)
    workload = Workload(cluster)
    await workload.deploy_logs(node_count + added_count, module)
    log_event(f"voters={await list_voters(cluster)}")
    return workload


async def list_voters(cluster):
    return {entry["shard"]: sorted(entry["replicas"]) for entry in await cluster.list_shards()}


async def run_repeated(cluster, fault):
    """Loses most of the control group twice. Two nodes join in between."""
    workload = await start_workload(cluster, 5, added_count=2)
    for index in range(2):
        nodes = generator.sample((await list_voters(cluster))[0], 2)
        fault_s = await workload.lose_nodes(nodes, fault)
        log_event(f"recovered: {await cluster.recover_cluster(nodes)}")
        workload.allow_loss(nodes, fault_s)
        await workload.require_progress("after the recovery")
        isolation_end_s = await workload.return_nodes(list(workload.lost_node_clients))
        if fault == "partition":  # A running lease quorum serves until a remaining node reaches it.
            workload.allow_loss(nodes, fault_s, isolation_end_s + 3)
        for _ in range(0 if index else 2):
            await cluster.add_node()
        await require_healthy(cluster, 120)
    await workload.verify_history()


async def run_interrupted(cluster, group):
    """Kills the command at increasing delays, and now and then a remaining node with it."""
    workload = await start_workload(cluster, 5 if group == "control" else 7, shard_count=4)
    voters = await list_voters(cluster)
    shard = 0 if group == "control" else min(voters, key=lambda shard: len({*voters[shard]} & {*voters[0]}))
    nodes = sorted(voters[shard], key=lambda node: node in voters[0])[:2]
    fault_s = await workload.lose_nodes(nodes, "kill" if group == "control" else "partition")
    flags = [f"--lost-nodes={node}" for node in nodes]
    for _ in range(22):
        delay_s = generator.choice([0.1, 0.5, 1, 2, 3, 4, 5, 6, 8]) * generator.uniform(0.8, 1.2)
        try:
            async with asyncio.timeout(delay_s):
                result = await cluster.run_command("cluster", "recover", *flags, "--accept-data-loss")
            log_event(f"{result=}")
            if result.exit_code == 0:
                break
        except TimeoutError:
            log_event(f"killed the command after {delay_s=:.1f}")
        if generator.random() < 0.2:
            await cluster.stop_node(node := generator.choice(cluster.nodes))
            cluster.start_node(node)
            log_event(f"restarted {node=}")
    log_event(f"recovered: {await cluster.recover_cluster(nodes)}")
    workload.allow_loss(nodes, fault_s)
    await workload.require_progress("after the recovery")
    await workload.return_nodes(nodes)
    await require_healthy(cluster, 120)
    await workload.verify_history()


async def run_outage(cluster, node_count, stopped_count):
    """Stops control voters for 60 s. Each shard that keeps its majority must serve, if most nodes still run."""
    workload = await start_workload(cluster, int(node_count), shard_count=4)
    voters = await list_voters(cluster)
    nodes = voters[0][: int(stopped_count)]
    assert 2 * len(nodes) < len(cluster.nodes), f"without {nodes=}, no node has a lease"
    await asyncio.gather(*map(cluster.stop_node, nodes))
    for index in range(6):
        start_s = time.monotonic()
        await asyncio.sleep(10)
        counts = workload.count_writes(start_s)
        log_event(f"{nodes=} are down for {10 * index + 10} s: write_counts={counts}")
    if stopped_shards := [shard for shard in workload.names if len({*voters[shard]} - {*nodes}) > 1 > counts[shard]]:
        workload.violations.append(f"{stopped_shards=} have a majority")
        await print_status(cluster)
    for node in nodes:
        cluster.start_node(node)
    await workload.verify_history()


async def run_expired(cluster):
    """Recovers two of four nodes after their leases have expired, and restarts both afterwards."""
    workload = await start_workload(cluster, 4, shard_count=4)
    await workload.lose_nodes([1, 2], "pause")
    await asyncio.sleep(28)
    log_event(f"recovered: {await cluster.recover_cluster([1, 2])}")
    await asyncio.gather(*map(cluster.stop_node, cluster.nodes))
    for node in cluster.nodes:
        cluster.start_node(node)
    await workload.require_progress("after the restart")
    await workload.return_nodes([1, 2])
    await workload.verify_history()


async def run_revocation(cluster):
    """Revokes a token while a majority of a shard is cut off from the control group."""
    workload = await start_workload(cluster, 7, shard_count=4)
    voters = await list_voters(cluster)
    shard = min(voters, key=lambda shard: len({*voters[shard]} & {*voters[0]}))
    nodes, name = voters[shard], workload.names[shard]
    created = await cluster.query_json("token", "create", "desk", "--root", name)
    http = HttpClient(cluster, created["token"])

    async def list_statuses():
        path = f"components/{name}/call/append_operation"
        requests = (http.send_once(path, {"id": f"op{next(workload.counter)}"}, None, 3, n) for n in cluster.nodes)
        return [status for status, _ in await asyncio.gather(*requests)]

    await asyncio.sleep(3)
    log_event(f"before the revocation: statuses={await list_statuses()}")
    cluster.block_directions(list_directions(nodes, [node for node in cluster.nodes if node not in nodes]))
    result = await cluster.run_command("token", "revoke", created["id"])
    log_event(f"{nodes=} {result=}")
    statuses = Counter()
    for index in range(60):
        if index == 3:
            cluster.block_directions([])
        statuses.update(await list_statuses())
        await asyncio.sleep(0.05)
    await http.close()
    log_event(f"after the revocation: {statuses=}")
    if result.exit_code != 0 or statuses[200]:
        workload.violations.append(f"{result=} {statuses=}")
    await workload.verify_history()


async def run_forced(cluster, procedure):
    """Forces every group under release 0.3, and restarts on the current binary.

    `procedure` says what happens to the lost nodes under 0.3: `wiped`, `diverged` or `down`.
    """
    cluster.binary = Path(os.environ["VATWORK_0_3_BINARY"])
    workload = await start_workload(cluster, 3, shard_count=2)
    workload.is_paused = True
    await asyncio.sleep(4)
    if procedure == "diverged":  # Only the lost nodes get these writes and this control commit.
        await cluster.stop_node(3)
        fault_s, workload.is_paused = time.monotonic(), False
        await cluster.query_json("token", "create", "desk", "--root", "log-1")
        await workload.require_progress("without the survivor")
    await asyncio.gather(*map(cluster.stop_node, (1, 2)))
    if procedure == "diverged":
        workload.allow_loss([1, 2], fault_s)
        cluster.start_node(3)
    for shard in range(3):
        while (await cluster.run_command("cluster", "force-recover", shard, 3, "--accept-data-loss")).exit_code:
            await asyncio.sleep(1)
    workload.is_paused = False
    await workload.require_progress("after force-recover")
    if procedure == "down":
        await workload.lose_nodes([1, 2], "kill")
    else:
        for node in (1, 2):
            if procedure == "wiped":
                cluster.wipe_node(node)
            cluster.start_node(node)
        await require_healthy(cluster)
    await asyncio.gather(*(cluster.stop_node(node, signal.SIGTERM) for node in cluster.nodes))
    cluster.binary = BINARY
    for node in cluster.nodes:
        cluster.start_node(node)
    if procedure == "down":
        await asyncio.sleep(5)
        # See known/recovery_waits_for_restarted_sole_voter.
        await cluster.query_json("cluster", "vouch", 3, "--accept-data-loss")
        log_event(f"recovered: {await cluster.recover_cluster([1, 2])}")
        await workload.return_nodes([1, 2])
    await workload.require_progress("after the upgrade")
    await print_status(cluster)
    if procedure == "wiped":
        await require_healthy(cluster)
        await workload.lose_nodes([1, 3], "kill")
        log_event(f"recovered: {await cluster.recover_cluster([1, 3])}")
        await workload.return_nodes([1, 3])
    await workload.verify_history()


SCENARIOS = {
    "repeated": run_repeated,
    "interrupted": run_interrupted,
    "outage": run_outage,
    "expired": run_expired,
    "revocation": run_revocation,
    "forced": run_forced,
}


async def reproduce():
    with open_temporary_cluster(Cluster, BINARY, SMALL_CONTROL_GROUP) as cluster:
        await SCENARIOS[sys.argv[1]](cluster, *sys.argv[2:])
    return "no write was lost outside the limits, no name was repeated and no monitor fired"


run_reproduction(reproduce, 900)
