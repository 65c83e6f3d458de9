"""Recorded costs of the reproductions and the audit's scenarios. They decide the order of a run, and no verdict."""

from pathlib import Path
from typing import NamedTuple

from audit.builds import CACHE_DIRECTORY, lock_file

TIMINGS_PATH = Path(__file__).parent.parent / "timings.txt"
HEADER = "# Seconds, CPU seconds and name. Written by `--record-timings` of scripts/reproduce and scripts/audit.\n"


class Timing(NamedTuple):
    duration_s: int
    cpu_s: int


# A new test starts early, in case it is long.
UNKNOWN_TIMING = Timing(duration_s=60, cpu_s=60)


def read_timings() -> dict[str, Timing]:
    rows = (line.split(maxsplit=2) for line in TIMINGS_PATH.read_text().splitlines()[1:])
    return {name: Timing(int(duration_s), int(cpu_s)) for duration_s, cpu_s, name in rows}


def record_timings(timings: dict[str, Timing]) -> None:
    with lock_file(CACHE_DIRECTORY / "timings.lock"):
        rows = sorted({**read_timings(), **timings}.items())
        TIMINGS_PATH.write_text(HEADER + "".join(f"{row.duration_s:3} {row.cpu_s:3} {name}\n" for name, row in rows))
