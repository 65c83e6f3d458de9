"""Runs one scenario, and writes its summary beside its evidence."""

import asyncio
import json
import math
import os
import signal
import tempfile
import time
import traceback
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import audit.scenarios  # noqa: F401 (registers the scenarios)
from audit.context import SCENARIOS, Context, Release
from audit.timings import Timing


@dataclass(frozen=True)
class RunSettings:
    binary: Path
    module_directory: Path
    output_directory: Path
    seed: int
    previous_release: Release | None


def run_scenario(name: str, settings: RunSettings) -> dict:
    """Returns the summary. An exception of the scenario is a violation."""
    directory = Path(tempfile.mkdtemp(prefix=f"{name}-{settings.seed}-", dir=settings.output_directory))
    context = Context(name, settings.binary, settings.module_directory, directory, settings.seed)
    context.previous_release = settings.previous_release
    context.log_event(f"seed={settings.seed} evidence={directory}")
    start_s = time.monotonic()
    asyncio.run(run_in_context(context))
    summary = {
        "scenario": name,
        "seed": settings.seed,
        "violation_counts": Counter(violation.partition(":")[0] for violation in context.violations),
        "timing": Timing(math.ceil(time.monotonic() - start_s), round(sum(os.times()[:4]))),
        "fault_count": len(context.faults),
        "evidence": context.evidence,
        "measurements": context.measurements,
    }
    (directory / "summary.json").write_text(json.dumps(summary, indent=1))
    return summary


async def run_in_context(context: Context) -> None:
    task = asyncio.current_task()
    assert task
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    try:
        await SCENARIOS[context.scenario].run(context)
    except Exception as error:
        traceback.print_exc()
        context.record_violation(f"incomplete: {error!r}")
    finally:
        await context.close()
