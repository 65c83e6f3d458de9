"""Every mechanism at once: trades, deadlines, exits, keys, moves, rollouts, streams and a continuous backup."""

import asyncio
import contextlib
import copy
import datetime
import random
import time
from collections.abc import AsyncIterator, Coroutine
from pathlib import Path
from typing import NamedTuple

from audit import corruptions, faults
from audit.cluster import Cluster
from audit.context import RECOVERY_TIMEOUT_S, Context, register_scenario
from audit.continuous_backup import ContinuousBackup, run_backup
from audit.http_client import HttpClient
from audit.rewind_checker import (
    RECOVERY_POINT_S,
    RestoreChecker,
    SurvivorChecker,
    check_both_histories,
    check_old_cursors,
    truncate_history,
)
from audit.scenarios.moves import move_component
from audit.scenarios.safety import inject_node_fault
from audit.stream_checker import StreamChecker
from audit.stream_consumers import Consumer, create_consumers, read_to_end, run_consumer
from audit.trade_checker import TradeChecker
from audit.trading import ROLLOUT_KINDS, TRADING_MODULES, TradeWorkload
from audit.workload import read_final_logs

NODE_FLAGS = ("--exit-retention-s", "1")
FAULT_KINDS = ("kill", "terminate", "pause", "isolate", "one-way", "split", "wipe", "old-disk", "kill-all")
RECOUNTED_CUT_COUNT = 4
MOVED_ESCROW_COUNT = 6  # Only automatic placement moves the others.
REPEATED_OPERATION_COUNT = 60  # On each side of a cut.
CHECK_TIMEOUT_S = 2 * RECOVERY_TIMEOUT_S


class LostSite(NamedTuple):
    """What remains outside a destroyed cluster."""

    archive: Path
    consumers: list[Consumer]
    recorder_history: dict
    trade_history: dict
    loss_s: float
    # Every shard was available, and the backup was running, for the last `RECOVERY_POINT_S`.
    was_backup_current: bool


async def inject_fault(context: Context, kind: str) -> None:
    cluster, generator = context.cluster, context.generator
    node, *others = generator.sample(cluster.nodes, len(cluster.nodes))
    duration_s = generator.uniform(1, 3)
    if kind == "kill-all":
        await faults.kill_cluster(context)
    elif kind == "old-disk":
        disk_copy = await faults.copy_disk(context, node)
        await asyncio.sleep(duration_s)
        context.record_fault(f"older disk on node={node}")
        await cluster.stop_node(node)
        cluster.restore_disk(node, disk_copy)
        cluster.start_node(node)
    elif kind == "one-way":
        directions = faults.list_directions([node], others[:2], is_symmetric=False)
        await faults.partition_network(context, f"node={node} cannot send to {others[:2]}", directions, duration_s)
    elif kind == "split":
        directions = faults.list_directions([node, others[0]], others[1:])
        await faults.partition_network(context, f"{node},{others[0]} from {others[1:]}", directions, duration_s)
    else:
        await inject_node_fault(context, node, (kind,), duration_s)
    await context.require_recovery(f"a fault of kind={kind}")


async def inject_faults(context: Context, count: int) -> None:
    for kind in context.generator.sample(FAULT_KINDS, count):
        await asyncio.sleep(context.generator.uniform(0.5, 2))
        await inject_fault(context, kind)


async def request_moves(context: Context, trading: TradeWorkload) -> None:
    generator = random.Random(f"{context.seed}/moves/{len(context.faults)}")
    names = [*context.workload.shards, *list(trading.shards)[:MOVED_ESCROW_COUNT]]
    while True:
        await move_component(context, generator.choice(names), generator.choice(list(trading.shards.values())))
        await asyncio.sleep(generator.uniform(0.1, 1))


@contextlib.asynccontextmanager
async def run_in_background(*coroutines: Coroutine) -> AsyncIterator[None]:
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(coroutine) for coroutine in coroutines]
        yield
        for task in tasks:
            task.cancel()


@contextlib.asynccontextmanager
async def set_up_exchange(context: Context, node_count: int, *node_flags: str) -> AsyncIterator[TradeWorkload]:
    await context.set_up(node_count, (*NODE_FLAGS, *node_flags), shard_count=node_count, has_proxy=True)
    trading = TradeWorkload(context.cluster, context.module_directory, context.seed)
    try:
        await trading.deploy_escrows(context.workload.shards)
        yield trading
    finally:
        await trading.close()


async def stop_trading(context: Context, trading: TradeWorkload) -> None:
    if not await trading.stop_clients(RECOVERY_TIMEOUT_S):
        await context.log_status()
        unanswered = [operation for operation in trading.operations if not operation["end_s"]]
        raise TimeoutError(f"trades or rollouts are unfinished after {RECOVERY_TIMEOUT_S} s: {unanswered[-3:]}")


async def read_backed_up_events(trading: TradeWorkload, consumers: list[Consumer]) -> list[dict]:
    """Reads until a consumer of backed-up events has as many as the others of its stream, or a timeout has passed."""
    end_s = time.monotonic() + RECOVERY_TIMEOUT_S / 4
    while True:
        records = await read_to_end(trading, consumers)
        counts = {
            (stream, name): sum(len(other.events) for other in consumers if other.name == name)
            for stream, name in {(consumer.stream, consumer.name) for consumer in consumers if not consumer.error}
        }
        if len({(stream, count) for (stream, _), count in counts.items()}) <= 2 or time.monotonic() > end_s:
            return records
        await asyncio.sleep(0.5)


def check_trades(context: Context, record: dict, name: str) -> None:
    context.save_record(record, name)
    checker = TradeChecker(record)
    context.record_violations([*checker.find_violations(), *StreamChecker(record, checker).find_violations()])
    context.evidence.update(checker.count_evidence())
    context.evidence["stream_events"] += sum(len(consumer["events"]) for consumer in record["consumers"])
    context.evidence["consumer_restarts"] += sum(consumer["restart_count"] for consumer in record["consumers"])


async def require_coverage(context: Context, trading: TradeWorkload) -> None:
    """A run in which a mechanism was not exercised has not checked it."""
    summaries = await context.cluster.query_json("list", "--all")
    hosts = {summary["name"]: summary["host"] for summary in summaries}
    evidence, escrows = context.evidence, list(trading.shards.items())[MOVED_ESCROW_COUNT:]
    evidence["automatically_moved_escrows"] = sum(hosts[name] != home for name, home in escrows)
    evidence["collected_exit_records"] = evidence["trades"] - sum(not summary["name"] for summary in summaries)
    for name in (
        "automatically_moved_escrows",
        "collected_exit_records",
        "completed_moves",
        "consumer_restarts",
        "contracts_committed",
        "contracts_expired",
        "contracts_upgrade",
        "refunds_by_proof",
        "rollouts_defective_aborted",
        "rollouts_release_completed",
        "rollouts_rollback_completed",
    ):
        if evidence[name] <= 0:
            context.record_violation(f"incomplete: the run has {name}={evidence[name]}")


async def check_tolerated_faults(context: Context, trading: TradeWorkload, consumers: list[Consumer]) -> dict:
    async with asyncio.timeout(CHECK_TIMEOUT_S):

        async def collect_trades() -> dict:
            await stop_trading(context, trading)
            return await trading.collect_record()

        _, record = await asyncio.gather(context.finish_and_check(), collect_trades())
        record["consumers"] = await read_backed_up_events(trading, consumers)
    check_trades(context, record, "trades")
    await require_coverage(context, trading)
    return record


async def destroy_site(
    context: Context, trading: TradeWorkload, backup: ContinuousBackup, consumers: list[Consumer], **fields: bool
) -> LostSite:
    context.record_fault("the cluster is destroyed, and the backup is killed")
    loss_s, workload = time.monotonic(), context.workload
    backup.stop_process()
    await asyncio.gather(*map(context.cluster.stop_node, context.cluster.nodes))
    await asyncio.gather(workload.stop_clients(0), trading.stop_clients(0))
    context.cluster.destroy()
    recorder_history = {"operations": workload.operations, "upgrades": workload.upgrades}
    trade_history = {"operations": trading.operations, "rollouts": trading.rollouts}
    return LostSite(backup.directory, consumers, recorder_history, trade_history, loss_s, **fields)


async def repeat_keys(context: Context, trading: TradeWorkload, cut_s: float) -> None:
    """Repeats the keys around the cut. One that was lost runs now, and the others return their stored outcome."""
    operations = [
        operation
        for operation in trading.operations
        if operation["client"] in ("keyed-http", "keyed-causes")
        and operation["method"] in ("start_trade", "append_note")
    ]
    index = sum(operation["start_s"] < cut_s for operation in operations)
    for operation in operations[max(index - REPEATED_OPERATION_COUNT, 0) : index + REPEATED_OPERATION_COUNT]:
        context.evidence["keys_repeated_after_restore"] += 1
        await trading.repeat_operation(operation)


async def require_foreign_archive_refusal(context: Context, archive: Path) -> None:
    """A backup of the restored cluster must not replace the cuts of the original one."""
    output = "it still runs"
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(RECOVERY_TIMEOUT_S / 4):
            output = (await context.cluster.run_command("backup", archive, "--continuous")).stderr
    if "another cluster" not in output:
        context.record_violation(f"backup: a backup into the original's archive was not refused: {output}")


async def restore_archive(context: Context, trading: TradeWorkload, archive: Path, *flags: str) -> Cluster:
    """Restores into a new cluster of another size, and directs the application to it."""
    cluster = context.cluster = await context.create_cluster(3, NODE_FLAGS, shard_count=2)
    context.log_event(f"restore {flags}: {await cluster.query_json('restore', archive, '--keep-tokens', *flags)}")
    await trading.connect_cluster(cluster)
    return cluster


def format_time(trading: TradeWorkload, monotonic_s: float) -> str:
    return datetime.datetime.fromtimestamp(monotonic_s + trading.unix_offset_s, datetime.UTC).isoformat()


async def recount_cuts(context: Context, trading: TradeWorkload, archive: Path, times_s: list[float]) -> None:
    for time_s in times_s:
        result = await context.cluster.run_command("recount", archive, "--at", format_time(trading, time_s))
        context.evidence["recounted_cuts"] += 1
        if result.exit_code != 0:
            context.record_violation(f"recount: the cut at {time_s}: {result.stdout[-600:]} {result.stderr}")


async def check_restore(
    context: Context, trading: TradeWorkload, site: LostSite, restore_point_s: float | None = None
) -> tuple[dict, dict]:
    """Restores the cut at `restore_point_s` or the newest, and continues. Returns the records before and after that."""
    name, is_newest_cut = "earlier" if restore_point_s else "newest", not restore_point_s
    flags = ["--at", format_time(trading, restore_point_s)] if restore_point_s else []
    cluster = await restore_archive(context, trading, site.archive, *flags)
    old_consumers = copy.deepcopy(site.consumers)
    old_event_counts = [len(consumer.events) for consumer in old_consumers]
    context.evidence["resumed_rollouts"] += await trading.resume_rollouts()
    http = HttpClient(cluster)
    try:
        recorder_logs, escrow_logs = await asyncio.gather(
            read_final_logs(http, list(context.workload.shards)), read_final_logs(trading.http, list(trading.shards))
        )
    finally:
        await http.close()
    cut_record = {
        "operations": site.recorder_history["operations"] + site.trade_history["operations"],
        "logs": recorder_logs | escrow_logs,
        "restore_point_s": restore_point_s or site.loss_s,
        "was_backup_current": site.was_backup_current,
    }
    context.save_record(cut_record, f"{name}-cut")
    checker = RestoreChecker(cut_record)
    context.record_violations(list(checker.find_violations()))
    context.record_measurement(f"{name}_cut_lost_s", round(checker.lost_duration_s, 2))
    context.check_record(truncate_history(site.recorder_history, checker.cut_s) | {"logs": recorder_logs}, name)
    for field, items in truncate_history(site.trade_history, checker.cut_s).items():
        setattr(trading, field, items)
    consumers = create_consumers()
    async with run_backup(context, f"{name}-archive"):
        async with run_in_background(*(run_consumer(trading, consumer) for consumer in old_consumers + consumers)):
            await repeat_keys(context, trading, checker.cut_s)
            trading.start_clients(has_upgrades=False)
            await asyncio.sleep(2)
            await stop_trading(context, trading)
            record = await trading.collect_record()
        records = await read_backed_up_events(trading, consumers)
        record.update(consumers=records, old_consumers=await read_to_end(trading, old_consumers))
    record.update(old_event_counts=old_event_counts, is_newest_cut=is_newest_cut)
    check_trades(context, record, f"{name}-trades")
    context.record_violations([*check_old_cursors(record), *check_both_histories(record)])
    context.record_measurement(f"{name}_cut_cursor_errors", [(c.name, c.error) for c in old_consumers])
    await context.check_cluster(cluster)
    await require_foreign_archive_refusal(context, site.archive)
    cluster.destroy()
    return cut_record, record


def start_load(context: Context, trading: TradeWorkload, consumers: list[Consumer]) -> list[Coroutine]:
    """Starts the clients, and returns what must run beside them."""
    context.workload.start_clients()
    trading.start_clients()
    return [request_moves(context, trading), *(run_consumer(trading, consumer) for consumer in consumers)]


@register_scenario("safety", TRADING_MODULES)
async def run_combined(context: Context) -> None:
    """Trades, moves, rollouts, streams and a backup under every fault. Then the site is lost, and restored."""
    async with set_up_exchange(context, 4) as trading, run_backup(context, "archive", "--retention=10s") as backup:
        consumers = create_consumers()
        async with run_in_background(*start_load(context, trading, consumers), backup.restart_repeatedly()):
            await inject_faults(context, len(FAULT_KINDS))
            async with asyncio.timeout(CHECK_TIMEOUT_S):
                while len(trading.rollouts) <= len(ROLLOUT_KINDS):  # Only on a slow machine.
                    await inject_faults(context, 1)
        record = await check_tolerated_faults(context, trading, consumers)
        async with run_in_background(*start_load(context, trading, consumers)):
            await asyncio.sleep(RECOVERY_POINT_S + context.generator.uniform(1, 3))
            site = await destroy_site(context, trading, backup, consumers, was_backup_current=True)
        async with asyncio.timeout(CHECK_TIMEOUT_S):
            cut_record, restored_record = await check_restore(context, trading, site)
    corruptions.require_detections(context, record, corruptions.TRADE_CORRUPTIONS)
    corruptions.require_detections(context, cut_record, corruptions.CUT_CORRUPTIONS)
    corruptions.require_detections(context, restored_record, corruptions.RESTORE_CORRUPTIONS)


@register_scenario("safety", TRADING_MODULES)
async def run_combined_rewind(context: Context) -> None:
    """The same load with short logs and an added shard. The site is lost amid faults, and restored to two times."""
    async with (
        set_up_exchange(context, 4, *faults.SMALL_STORE_FLAGS) as trading,
        run_backup(context, "archive") as backup,
    ):
        consumers, generator = create_consumers(), context.generator
        context.workload.payload_bytes = 4000
        async with run_in_background(*start_load(context, trading, consumers), backup.restart_repeatedly()):
            await asyncio.sleep(3)
            async with asyncio.timeout(RECOVERY_TIMEOUT_S):
                while not any(consumer.events for consumer in consumers if consumer.only_backed_up):
                    await asyncio.sleep(0.2)
            start_s = time.monotonic()
            await inject_faults(context, 3)
            await context.cluster.query_json("cluster", "add-shard")
            await inject_faults(context, 3)
            await asyncio.sleep(generator.uniform(0, 3))
            await context.cluster.stop_node(generator.choice(context.cluster.nodes))
            await asyncio.sleep(generator.uniform(0, 2))
            site = await destroy_site(context, trading, backup, consumers, was_backup_current=False)
        times_s = [generator.uniform(start_s, site.loss_s) for _ in range(RECOUNTED_CUT_COUNT)]
        for restore_point_s in (None, times_s[0]):
            async with asyncio.timeout(CHECK_TIMEOUT_S):
                await check_restore(context, trading, site, restore_point_s)
        await recount_cuts(context, trading, site.archive, times_s)


async def recover_lost_nodes(context: Context, lost_nodes: list[int]) -> None:
    """Follows docs/operations.md: forces the shards without a majority, and replaces those that lack commits."""
    cluster = context.cluster
    context.log_event(f"cluster recover: {await cluster.recover_cluster(lost_nodes)}")
    while True:
        await asyncio.sleep(3)
        shards = [shard for shard in await cluster.list_shards() if shard["health"] == "unavailable"]
        if not shards:
            return
        if all("replace-shards" in str(shard) for shard in shards):
            result = await cluster.run_command(
                "cluster", "replace-shards", *(s["shard"] for s in shards), "--accept-data-loss"
            )
            context.log_event(
                f"replace-shards has exit_code={result.exit_code}: {result.stdout} {result.stderr[-600:]}"
            )
            context.evidence["replaced_shards"] += len(shards)


async def lose_majority(context: Context, trading: TradeWorkload) -> list[int]:
    """Returns the two nodes that are lost under load, after three other faults."""
    cluster, generator = context.cluster, context.generator
    trading.start_clients()
    async with run_in_background(request_moves(context, trading)):
        await inject_faults(context, 3)
        await asyncio.sleep(generator.uniform(1, 3))
        shard = await cluster.get_shard_status(generator.choice(list(trading.shards.values())))
        lost_nodes = generator.sample(shard["replicas"], 2)
        if generator.random() < 0.5:  # The survivor then lacks commits.
            cluster.block_directions(faults.list_directions({*shard["replicas"]} - {*lost_nodes}, lost_nodes))
            await asyncio.sleep(0.5)
        context.record_fault(f"nodes={lost_nodes} are lost, with replicas of shard={shard['shard']}")
        await asyncio.gather(*map(cluster.stop_node, lost_nodes))
        cluster.block_directions([])
        await asyncio.sleep(1)
    await trading.stop_clients(0)
    cluster.nodes = [node for node in cluster.nodes if node not in lost_nodes]
    return lost_nodes


async def trade_among_survivors(context: Context, trading: TradeWorkload) -> dict:
    """Returns the record of `SurvivorChecker`, without its consumers."""
    cluster = context.cluster
    await trading.connect_cluster(cluster)
    survivors = {summary["name"] for summary in await cluster.query_json("list", "--label=role=escrow")}
    trading.shards = {name: home for name, home in trading.shards.items() if name in survivors}
    trading.operations = [operation for operation in trading.operations if operation["component"] in survivors]
    context.evidence["resumed_rollouts"] += await trading.resume_rollouts()
    lengths = {name: await trading.http.call_method(name, "get_log_length") for name in survivors}
    recovery_s = time.monotonic()
    if len(survivors) > 1:
        trading.start_clients(has_upgrades=False, has_sessions=False)
    await asyncio.sleep(4)
    await stop_trading(context, trading)
    generations = {name: (await cluster.query_json("generation", name))["generation"] for name in survivors}
    context.record_measurement("surviving_generations", generations)
    record = await trading.collect_record()
    return record | {"recovery_s": recovery_s, "recovered_log_lengths": lengths, "generations": generations}


@register_scenario("safety", TRADING_MODULES)
async def run_combined_loss(context: Context) -> None:
    """Under the same load, a shard loses its majority. It is forced or replaced, and the backup must refuse that."""
    async with set_up_exchange(context, 5) as trading, run_backup(context, "archive") as backup:
        consumers = [consumer for consumer in create_consumers() if consumer.stream == "ledger"]
        async with run_in_background(*(run_consumer(trading, consumer) for consumer in consumers)):
            lost_nodes = await lose_majority(context, trading)
            async with asyncio.timeout(CHECK_TIMEOUT_S):
                await recover_lost_nodes(context, lost_nodes)
                record = await trade_among_survivors(context, trading)
        context.record_measurement("cursor_errors", [consumer.error for consumer in consumers])
        for consumer in consumers:
            if consumer.error == "cursor_invalidated":
                consumer.error, consumer.accepts_loss = None, True
        await context.check_cluster(context.cluster)
        async with asyncio.timeout(CHECK_TIMEOUT_S):
            await backup.replace_directory()
            await backup.wait_for_cut()
            record["consumers"] = await read_to_end(trading, consumers)
            await destroy_site(context, trading, backup, consumers, was_backup_current=True)
            cluster = await restore_archive(context, trading, backup.directory)
            restored_record = record | await trading.collect_record()
            restored_record["consumers"] = await read_to_end(trading, consumers)
        await context.check_cluster(cluster)
    for name, checked_record in (("trades", record), ("restored-trades", restored_record)):
        context.save_record(checked_record, name)
        context.record_violations(SurvivorChecker(checked_record).find_violations())
    if restored_record["logs"] != record["logs"]:
        context.record_violation("loss: the restore of the idle cluster's newest cut has other logs")
    context.evidence.update(SurvivorChecker(record).count_evidence())
    if len(trading.shards) > 1:
        corruptions.require_detections(context, record, corruptions.SURVIVOR_CORRUPTIONS)
