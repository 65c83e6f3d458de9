# test: manual
"""Walks ledgers through schema-changing upgrades, rollbacks and migrations under load, traps, a quota and node faults.

Checks every answer, stored value, handler and upgrade against the record. The control injects no node faults.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import shutil
import signal
import tempfile
import time
from collections import Counter
from pathlib import Path

from harness import BINARY, build_module, run_reproduction

from audit.cluster import Cluster
from audit.faults import SMALL_STORE_FLAGS, list_directions
from audit.http_client import HttpClient

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--duration-s", type=float, default=45)
parser.add_argument("--node-count", type=int, default=3)
parser.add_argument("--faults", default="kill,term,pause,cut,cut-in,cut-out,cut-pair,wipe,kill-all")
parser.add_argument("--fills-disk", action="store_true", help="TMPDIR must be a private file system of 1 GiB")
options = parser.parse_args()
generator = random.Random(options.seed)
START_S = time.monotonic()
ACCOUNT_COUNT, HOLD_COUNT, CLIENT_COUNT, QUOTA_MIB = 400, 40, 3, 2


def log_event(message):
    print(f"{time.monotonic() - START_S:7.1f} {message}", flush=True)


def choose_trap_end_us():
    return int((time.time() + 0.4) * 1e6) if generator.random() < 0.03 else 0


class Workload:
    def __init__(self, cluster, modules):
        self.cluster, self.modules, self.http = cluster, modules, HttpClient(cluster)
        self.violations, self.counts, self.ids = [], Counter(), itertools.count(1)
        self.end_s = time.monotonic() + options.duration_s

    def is_running(self):
        return time.monotonic() < self.end_s

    def report_violation(self, message):
        log_event(f"VIOLATION {message}")
        self.violations.append(message[:200])

    async def run_command(self, *arguments):
        result = await self.cluster.run_command(*arguments, "--timeout", 40)
        self.counts[f"{arguments[0]} exit_code={result.exit_code}"] += 1
        if "timed out" in result.stderr or "timeout" in result.stderr:
            self.report_violation(f"timeout of {arguments}: {result.stderr}")
        return result

    async def call_with_key(self, name, method, **arguments):
        """Returns the result in a list, which is empty after a trap."""
        path = f"components/{name}/call/{method}"
        status, response = await self.http.send_until_answered(path, arguments, f"k{next(self.ids)}", 3)
        if status == 200:
            self.counts[method] += 1
            return [response["result"]]
        text = json.dumps(response)
        kind = "quota trap" if "storage_quota_bytes" in text else "planned trap" if "planned trap" in text else None
        if not kind or (kind == "quota trap" and options.fills_disk):
            self.report_violation(f"{name} {method} {arguments}: status={status} {text}")
        self.counts[kind] += 1
        return []

    async def run_client(self, name, index, expected, stop):
        while not stop.is_set():
            choice, identity = generator.random(), next(self.ids)
            common = {"id": identity, "trap_end_us": choose_trap_end_us()}
            if choice < 0.85:
                method = generator.choice(["add", "add_to_hold"])
                key, units = generator.randrange(index, len(expected[method]), CLIENT_COUNT), generator.randrange(99)
                for total, violation in await self.call_with_key(name, method, key=key, units=units, **common):
                    expected[method][key] += units
                    if violation or total != expected[method][key]:
                        self.report_violation(f"{name} {method} {total=} {expected[method][key]=} {violation}")
            elif choice < 0.95:
                delay_ms = generator.choice([0, 5, 50, 600, 2500])
                common["trap_end_us"] = generator.choice([0, 0, 0, int((time.time() + delay_ms / 1000 + 0.4) * 1e6)])
                await self.call_with_key(name, "schedule", count=generator.choice([2, 30]), delay_ms=delay_ms, **common)
            else:
                await self.call_with_key(
                    name, "grow", id=identity, byte_count=generator.choice([9000, 200_000, 600_000])
                )
            await asyncio.sleep(0.01)

    async def run_supervisor(self, name, stop):
        while not stop.is_set():
            await asyncio.sleep(generator.random())
            command = generator.choice([["resume"]] * 3 + [["dead-letters", "--redeliver-all"]])
            await self.run_command(command[0], name, *command[1:])

    async def upgrade_ledger(self, name, version, upgrades, is_final=False):
        """Returns the command's result. `upgrades` lists the IDs of the accepted upgrades."""
        arguments = {"id": next(self.ids), "clears_ballast": is_final or generator.random() < 0.25}
        arguments["must_fail"] = not is_final and generator.random() < 0.1
        flags = ["--dry-run"] * (not is_final and generator.random() < 0.1)
        result = await self.run_command("upgrade", name, self.modules[version], json.dumps(arguments), *flags)
        result.is_committed = result.exit_code == 0 and not flags
        upgrades += [arguments["id"]] * result.is_committed
        is_expected = any(text in result.stderr for text in ["record_count", "planned failure", "storage_quota"])
        if result.exit_code and not is_expected:
            self.report_violation(f"{name} upgrade to v{version}: {result.stderr}")
        return result

    async def run_ledger(self):
        name, version, upgrades = f"ledger{next(self.ids)}", 1, []
        await self.cluster.query_json("deploy", name, self.modules[1])
        arguments = json.dumps({"peer": {"$ref": "root:hub"}, "count": ACCOUNT_COUNT})
        await self.cluster.query_json("call", name, "populate", arguments)
        expected = {"add": list(range(ACCOUNT_COUNT)), "add_to_hold": list(range(HOLD_COUNT))}
        client_stop, supervisor_stop = asyncio.Event(), asyncio.Event()
        clients = [asyncio.create_task(self.run_client(name, i, expected, client_stop)) for i in range(CLIENT_COUNT)]
        supervisor, migrations = asyncio.create_task(self.run_supervisor(name, supervisor_stop)), []
        for step in range(24):
            await asyncio.sleep(generator.random() * 0.4)
            if generator.random() < 0.3:
                migrations.append(asyncio.create_task(self.run_command("migrate", name)))
                await asyncio.wait(migrations[-1:], timeout=generator.choice([0.03, 2]))
            target = generator.randint(max(1, version - 2), min(5, 2 + max(0, step - 6) // 5))
            result = await self.upgrade_ledger(name, target, upgrades)
            self.counts[f"v{version} to v{target} {'committed' if result.is_committed else 'unchanged'}"] += 1
            if result.exit_code and target == version and "record_count" in result.stderr:
                self.report_violation(f"{name} refuses its own module v{version}: {result.stderr}")
            version = target if result.is_committed else version
        client_stop.set()
        deadline_s = time.monotonic() + 60
        while True:
            await self.upgrade_ledger(name, version, upgrades, is_final=True)
            summary = asyncio.create_task(self.call_with_key(name, "get_summary"))
            await asyncio.wait([summary], timeout=3)
            is_idle = all(task.done() for task in [summary, *clients, *migrations])
            if is_idle and not summary.result()[0][0]:
                break
            if time.monotonic() > deadline_s:
                details = (await self.run_command("inspect", name)).stdout
                return self.report_violation(f"{name} does not finish: {summary} {details}")
            await asyncio.sleep(0.7)
        supervisor_stop.set()
        await asyncio.gather(supervisor, *clients)
        for migration in migrations:
            if migration.result().exit_code and "storage_quota" not in migration.result().stderr:
                self.report_violation(f"{name} migrate: {migration.result().stderr}")
        await self.check_ledger(name, version, upgrades, expected)

    async def check_ledger(self, name, version, upgrades, expected):
        for target in range(version, 6):
            result = await self.upgrade_ledger(name, target, upgrades, is_final=True)
            migration = await self.run_command("migrate", name)
            if result.exit_code or migration.exit_code:
                self.report_violation(f"{name} v{target} after migrate: {result.stderr} {migration.stderr}")
        [(entries, holds, violations)] = await self.call_with_key(name, "read_accounts")
        [(pending, recorded_upgrades, recorded_violations)] = await self.call_with_key(name, "get_summary")
        if (entries, holds, recorded_upgrades) != (expected["add"], expected["add_to_hold"], upgrades):
            self.report_violation(f"{name} differs from the record: {recorded_upgrades=} {upgrades=}")
        if violations or recorded_violations or pending:
            self.report_violation(f"{name} {violations[:5]} {recorded_violations[:5]} {pending=}")
        if generator.random() < 0.5:
            await self.run_command("terminate", name)
        self.counts["ledgers"] += 1

    async def run_ledgers(self):
        while self.is_running():
            await self.run_ledger()

    async def run_hub_upgrades(self):
        while self.is_running():
            await asyncio.sleep(generator.random() * 5)
            await self.upgrade_ledger("hub", generator.randint(1, 5), [])

    async def vary_free_space(self):
        with (self.cluster.directory.parent / "filler").open("wb") as filler:
            while self.is_running() and options.fills_disk:
                usage, size = shutil.disk_usage(filler.name), os.fstat(filler.fileno()).st_size
                assert usage.total <= 1 << 30, f"TMPDIR has total_bytes={usage.total}"
                reserve_count = generator.choice([0.45, 0.9, 1.002, 1.01, 2, 2])
                size = max(1, size + usage.free - int(reserve_count * usage.total / 4))
                filler.truncate(size)
                await asyncio.to_thread(os.posix_fallocate, filler.fileno(), 0, size)
                self.counts[f"{reserve_count=}"] += 1
                await asyncio.sleep(2 + generator.random() * 3)
            filler.truncate(0)

    async def run_faults(self):
        cluster = self.cluster
        while self.is_running() and not options.control:
            await asyncio.sleep(0.5 + generator.random() * 2)
            kind, node = generator.choice(options.faults.split(",")), generator.choice(cluster.nodes)
            duration_s, others = generator.choice([0.2, 0.8, 1.5, 4]), [n for n in cluster.nodes if n != node]
            log_event(f"fault={kind} {node=} {duration_s=}")
            self.counts["faults"] += 1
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
                nodes = cluster.nodes if kind == "kill-all" else [node]
                for stopped in nodes:
                    await cluster.stop_node(stopped, signal.SIGTERM if kind == "term" else signal.SIGKILL)
                if kind == "wipe":
                    cluster.wipe_node(node)
                await asyncio.sleep(min(duration_s, 0.8))
                for stopped in nodes:
                    cluster.start_node(stopped)
            if not await cluster.wait_until_healthy(70):
                return self.report_violation(f"unhealthy after {kind}: {await cluster.get_status()}")

    async def check_cluster(self):
        [(_, _, violations)] = await self.call_with_key("hub", "get_summary")
        recount = await self.run_command("recount")
        if violations or recount.exit_code:
            self.report_violation(f"hub {violations[:5]}, recount {recount.stdout[-1500:]} {recount.stderr}")
        for node in self.cluster.nodes:
            for line in self.cluster.get_log_path(node).read_text(errors="replace").splitlines():
                self.counts["disk waits"] += "waits for disk space" in line
                if ("panicked at" in line and "src/lib.rs" not in line) or "ERROR" in line:
                    self.report_violation(f"{node=} logged {line[:500]}")


async def run_history():
    modules = {version: build_module("random_migrations.rs", f"v{version}") for version in range(1, 6)}
    with tempfile.TemporaryDirectory() as directory:
        flags = [*SMALL_STORE_FLAGS, *(() if options.fills_disk else ("--storage-quota-mib", str(QUOTA_MIB)))]
        cluster = Cluster(Path(BINARY), Path(directory) / "cluster", flags)
        try:
            await cluster.create(options.node_count, shard_count=3, has_proxy=True)
            await cluster.query_json("deploy", "hub", modules[1])
            workload = Workload(cluster, modules)
            ledgers = [workload.run_ledgers() for _ in range(4)]
            await asyncio.gather(
                *ledgers, workload.run_hub_upgrades(), workload.run_faults(), workload.vary_free_space()
            )
            await workload.check_cluster()
            await workload.http.close()
            log_event(json.dumps(workload.counts, sort_keys=True))
            return workload.violations[:5]
        finally:
            cluster.destroy()


run_reproduction(lambda: asyncio.run(run_history()))
