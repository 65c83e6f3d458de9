"""The loss of a cluster's only site under load, and its restore from a continuous backup."""

import asyncio
import contextlib
import json
import subprocess
import sys
from collections.abc import Iterator

from audit import site_loss
from audit.context import Context, register_scenario

LOAD_FLAGS = ("--stream", "--accounts", 500, "--hubs", 4, "--rate", 500, "--duration", 3600, "--allow-missed-deadlines")
MIN_EVENT_COUNT = 5000


@contextlib.contextmanager
def run_process(context: Context, name: str, *command: object) -> Iterator[subprocess.Popen]:
    with (context.directory / f"{name}.log").open("w") as log:
        process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


@register_scenario("safety")
async def run_site_loss(context: Context) -> None:
    """Destroys a cluster under `bench lifecycle`, restores it, and checks the funds, the ledger and the names."""
    lost = await context.create_cluster(3)
    if context.seed % 2:
        # The restore after the loss is then the second one, and its generation can be the lower one.
        original, empty_archive = await context.create_cluster(1), lost.directory.with_name("empty.backup")
        await original.query_json("backup", empty_archive)
        original.destroy()
        context.record_measurement("lost_generation", (await lost.query_json("restore", empty_archive))["generation"])
    archive, state = lost.directory.with_name("archive"), lost.directory.with_name("ledger")
    binary, config = context.binary, ("--config", lost.config_path)
    load_flags = (*LOAD_FLAGS, "--seed", context.seed, "--data-dir", lost.directory / "bench")
    consume = (sys.executable, site_loss.__file__, "consume", "--binary", binary, "--state", state)
    with (
        run_process(context, "backup", binary, "backup", archive, "--continuous", *config) as backup,
        run_process(context, "consumer", *consume, *config) as consumer,
        run_process(context, "bench", binary, "bench", "lifecycle", *load_flags, *config) as bench,
    ):
        async with asyncio.timeout(2 * site_loss.TIMEOUT_S):
            ledger_path = state / "ledger.json"
            while not ledger_path.exists() or json.loads(ledger_path.read_text())["event_count"] < MIN_EVENT_COUNT:
                if exited := [process.args for process in (backup, consumer, bench) if process.poll() is not None]:
                    raise RuntimeError(f"processes have exited before the loss: {exited}")
                await asyncio.sleep(0.2)
        await asyncio.sleep(context.generator.uniform(0, 4))
        context.record_fault("destroy every node")
        for process in lost.processes.values():
            process.kill()
    lost.destroy()

    restored = await context.create_cluster(context.generator.choice([3, 4]))
    restore = await restored.query_json("restore", archive, "--keep-tokens")
    context.record_measurement("generation", restore["generation"])
    report = await asyncio.to_thread(site_loss.check_restore, site_loss.Api(binary, restored.config_path), state)
    context.record_violations(report.pop("violations"))
    for name, value in report.items():
        context.record_measurement(name, value)

    ledger = json.loads(ledger_path.read_text())
    next(iter(ledger["accounts"].values()))[0] += 1
    site_loss.write_atomically(ledger_path, ledger)
    report = await asyncio.to_thread(site_loss.check_restore, site_loss.Api(binary, restored.config_path), state)
    context.require_detection("wrong balance", report["violations"], "ledger")
