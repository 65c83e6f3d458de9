"""Stored values keep their meaning through upgrades, rollbacks and faults."""

import asyncio
import copy
import itertools
from collections.abc import Iterator

from audit import faults
from audit.context import Context, register_scenario

ACCOUNT_COUNT = 8
ADDED_FIELD_COUNT = 6


def check_accounts(histories: list[list[dict]]) -> Iterator[str]:
    """Each history has one account's sequential rewrites. Version 2 must read what it last wrote."""
    for history in histories:
        last_id = None
        for expected_revision, rewrite in enumerate(history):
            if "error" in rewrite["response"]:
                yield f"state: {rewrite} failed"
                break
            revision, added_fields = rewrite["response"]["result"]
            if revision != expected_revision:
                yield f"state: expected revision={expected_revision} in {rewrite}"
                break
            if added_fields is not None:
                if added_fields != [last_id] * ADDED_FIELD_COUNT:
                    yield f"state: expected {last_id!r} in each added field of {rewrite}"
                last_id = rewrite["id"]


async def check_added_fields(context: Context, fault_kinds: tuple[str, ...]) -> None:
    """Each fault meets one change of version, which alternates between a rollback and an upgrade."""
    cluster, http, generator = context.cluster, context.workload.http, context.generator
    modules = {version: context.module_directory / f"accounts_v{version}.wasm" for version in (1, 2)}
    await cluster.query_json("deploy", "accounts", modules[1], "--shard", 1)
    histories: list[list[dict]] = [[] for _ in range(ACCOUNT_COUNT)]
    is_stopping = False

    async def rewrite_account(index: int) -> None:
        identifier = f"rewrite-{index}-{len(histories[index])}"
        arguments = {"index": index, "id": identifier, "is_in_place": generator.random() < 0.5}
        _, response = await http.send_until_answered("components/accounts/call/rewrite_account", arguments, identifier)
        histories[index].append({"id": identifier, "response": response})

    async def rewrite_continuously(index: int) -> None:
        while not is_stopping:
            await rewrite_account(index)
            await asyncio.sleep(0.02)

    async def wait_for_rewrites() -> None:
        """Returns once the current version has rewritten each of the busy accounts."""
        minimum_lengths = [len(history) + 2 for history in histories[1:]]
        while any(len(h) < length for h, length in zip(histories[1:], minimum_lengths, strict=True)):
            await asyncio.sleep(0.02)

    # Only `migrate` rewrites account 0 between its two calls.
    await cluster.query_json("upgrade", "accounts", modules[2])
    await rewrite_account(0)
    async with asyncio.TaskGroup() as group:
        for index in range(1, ACCOUNT_COUNT):
            group.create_task(rewrite_continuously(index))
        await wait_for_rewrites()
        for kind, command in zip(fault_kinds, itertools.cycle([("rollback",), ("upgrade", modules[2])])):
            leader = (await cluster.get_shard_status(1))["leader"]
            change = group.create_task(cluster.query_json(command[0], "accounts", *command[1:]))
            await asyncio.sleep(generator.uniform(0, 0.1))
            await faults.fail_node(context, leader, kind)
            await change
            await wait_for_rewrites()
            await context.require_recovery("a fault during a change of version")
            await asyncio.gather(cluster.query_json("migrate", "accounts"), faults.fail_leader(context, 1, "kill"))
            await wait_for_rewrites()
            await context.require_recovery("a fault during a migration")
        is_stopping = True
    await rewrite_account(0)
    context.save_record(histories, "accounts")
    context.record_violations(list(check_accounts(histories)))
    context.evidence["operations"] += sum(map(len, histories))
    corrupted = copy.deepcopy(histories)
    corrupted[1][-1]["response"] = {"result": [len(histories[1]) - 1, [None] * ADDED_FIELD_COUNT]}
    context.require_detection("loss of the added fields", check_accounts(corrupted), "state")
    await context.finish_and_check()


@register_scenario("clients", ["accounts_v1", "accounts_v2"])
async def run_added_fields(context: Context) -> None:
    """Added fields survive a rollback, rewrites by the old version, `migrate` and an upgrade, with leader kills."""
    await context.set_up(3, shard_count=1)
    await check_added_fields(context, ("kill", "kill"))


@register_scenario("safety", ["accounts_v1", "accounts_v2"])
async def run_added_fields_under_load(context: Context) -> None:
    """The same for five rollbacks, beside the recorders' load, with pauses and kills of all nodes too."""
    await context.set_up(3, faults.SMALL_STORE_FLAGS, shard_count=3)
    context.workload.start_clients()
    await check_added_fields(context, ("kill", "pause", "kill-all", "terminate", "pause") * 2)
