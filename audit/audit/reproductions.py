"""Runs the scripts of `reproductions/` in parallel, and compares each verdict with its expectation."""

import argparse
import contextlib
import functools
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

from .builds import CACHE_DIRECTORY, compile_program, prepare_sdk
from .declarations import EXPECTATIONS, RELEASE_VARIABLES, SCRIPT_DIRECTORY, Reproduction, list_reproductions
from .modules import MODULES, prepare_modules
from .timings import UNKNOWN_TIMING, Timing, read_timings, record_timings

SCRIPT_TIMEOUT_S = 420
LOG_DIRECTORY = CACHE_DIRECTORY / "logs"
# The cores that are reserved for a script: its recorded average, within these bounds.
MIN_SCRIPT_CORES, MAX_SCRIPT_CORES = 0.6, 4.0


def is_runnable(reproduction: Reproduction) -> bool:
    if reproduction.requirement == "root":
        return os.getuid() == 0
    return reproduction.requirement is None or RELEASE_VARIABLES[reproduction.requirement] in os.environ


def prebuild_programs() -> None:
    paths = [path for path in SCRIPT_DIRECTORY.glob("*/*.rs") if "fn main(" in path.read_text()]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda path: compile_program(path.stem, path), paths))


def prebuild_modules() -> None:
    """Compiles each SDK and the audit's modules. A script's own modules then take seconds each."""
    releases = [Path(os.environ[name]) for name in RELEASE_VARIABLES.values() if name in os.environ]
    with ThreadPoolExecutor() as pool:
        release_builds = pool.map(prepare_sdk, releases)
        prepare_modules(Path(os.environ["VATWORK_BINARY"]), MODULES)
        list(release_builds)


def wait_for_exit(process: subprocess.Popen, timeout_s: float) -> float | None:
    """Returns the CPU seconds of `process` and of the descendants that it waited for, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        process_id, status, usage = os.wait4(process.pid, os.WNOHANG)
        if process_id:
            process.returncode = os.waitstatus_to_exitcode(status)
            return usage.ru_utime + usage.ru_stime
        time.sleep(0.1)
    return None


def run_script(script: str, arguments: list[str], log_path: Path) -> tuple[int | None, Timing]:
    """The exit code is None after SCRIPT_TIMEOUT_S. Kills the processes that the script leaves behind."""
    start_s = time.monotonic()
    with log_path.open("w") as log, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        process = subprocess.Popen(
            [sys.executable, "-u", SCRIPT_DIRECTORY / f"{script}.py", *arguments],
            env={**os.environ, "TMPDIR": directory},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
        try:
            cpu_s = wait_for_exit(process, SCRIPT_TIMEOUT_S)
            exit_code = process.returncode
            if cpu_s is None:
                # SIGINT runs the script's cleanup, which thaws and unmounts its file systems.
                process.send_signal(signal.SIGINT)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(30)
            return exit_code, Timing(math.ceil(time.monotonic() - start_s), round(cpu_s or 0))
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def has_missed_trigger(log_path: Path) -> bool:
    return "missed trigger:" in log_path.read_text(errors="replace").rstrip().rpartition("\n")[2]


def run_reproduction(reproduction: Reproduction, is_control: bool, timings: dict[str, Timing]) -> str:
    """Prints and returns the result, and adds the run to `timings`."""
    if not is_runnable(reproduction):
        print(f"{'skipped':24}{reproduction.name}")
        return "skipped"
    log_path = LOG_DIRECTORY / f"{reproduction.name.replace('/', '-').replace(' ', '')}.log"
    exit_code, timing = run_script(reproduction.script, reproduction.arguments + ["--control"] * is_control, log_path)
    timings[reproduction.name] = timing
    if reproduction.expectation == "race" and exit_code == 2 and not is_control and has_missed_trigger(log_path):
        result = "inconclusive"
    elif is_control or reproduction.expectation != "fail":
        result = "passed" if exit_code == 0 else "FAILED"
    else:
        result = "unexpected pass" if exit_code == 0 else "expected failure" if exit_code == 1 else "inconclusive"
    line_count = {"FAILED": 40, "inconclusive": 1}.get(result)
    excerpt = log_path.read_text(errors="replace").splitlines()[-line_count:] if line_count else []
    print("\n    ".join([f"{result:17}{timing.duration_s:3} s  {reproduction.name}", *excerpt]))
    return result


def run_longest_first(
    entries: list[Reproduction], run: Callable[[Reproduction], str], core_count: float, max_job_count: int
) -> list[str]:
    """Starts each entry once the cores that it reserves are free, or nothing else runs."""
    timings = read_timings()
    jobs: dict[Future[str], float] = {}
    with ThreadPoolExecutor(max_job_count) as pool:
        for entry in sorted(entries, key=lambda entry: timings.get(entry.name, UNKNOWN_TIMING), reverse=True):
            duration_s, cpu_s = timings.get(entry.name, UNKNOWN_TIMING)
            cores = min(max(cpu_s / duration_s, MIN_SCRIPT_CORES), MAX_SCRIPT_CORES)
            cores = MAX_SCRIPT_CORES if entry.measures_latency else cores
            while (running := [job for job in jobs if not job.done()]) and (
                len(running) >= max_job_count or cores + sum(jobs[job] for job in running) > core_count
            ):
                wait(running, return_when=FIRST_COMPLETED)
            jobs[pool.submit(run, entry)] = cores
    return [job.result() for job in jobs]


def parse_options() -> tuple[argparse.Namespace, list[Reproduction]]:
    """Also returns the selected tests."""
    parser = argparse.ArgumentParser(prog="scripts/reproduce", description=__doc__)
    parser.add_argument("prefixes", nargs="*", metavar="PREFIX", help="default: every test that is not `manual`")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, and require a pass")
    parser.add_argument("--expect", action="append", choices=EXPECTATIONS, help="only the tests with this expectation")
    parser.add_argument(
        "--latency", action=argparse.BooleanOptionalAction, help="only the tests that measure latency, or only the rest"
    )
    parser.add_argument("--cores", type=float, default=len(os.sched_getaffinity(0)) * 0.75, help="default: %(default)s")
    parser.add_argument("--jobs", type=int, default=64, help="the most scripts at a time, whatever --cores allows")
    parser.add_argument("--prebuild", choices=("programs", "modules"), help="only compile what several scripts need")
    parser.add_argument("--record-timings", action="store_true", help="update audit/timings.txt")
    options = parser.parse_args()
    entries = list_reproductions()
    for prefix in options.prefixes:
        if not any(entry.name.startswith(prefix) for entry in entries):
            parser.error(f"no test starts with prefix={prefix!r}")
    expectations = options.expect or (EXPECTATIONS if options.prefixes else ("pass", "race", "fail"))
    return options, [
        entry
        for entry in entries
        if entry.name.startswith(tuple(options.prefixes) or "")
        and entry.expectation in expectations
        and options.latency in (None, entry.measures_latency)
    ]


def main() -> None:
    options, selection = parse_options()
    # A shell's background job ignores SIGINT, and its children inherit that unless it has a handler.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    if options.prebuild:
        (prebuild_programs if options.prebuild == "programs" else prebuild_modules)()
        return
    if not options.prefixes:
        prebuild_programs()
    prepare_sdk(Path(os.environ["VATWORK_BINARY"]))
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    results: Counter[str] = Counter()
    timings: dict[str, Timing] = {}
    # The tests that measure latency run after the others, whose load would change their verdicts.
    for measures_latency in (False, True):
        entries = [entry for entry in selection if entry.measures_latency == measures_latency]
        run = functools.partial(run_reproduction, is_control=options.control, timings=timings)
        results.update(run_longest_first(entries, run, options.cores, options.jobs))
    if options.record_timings:
        record_timings(timings)
    print(", ".join(f"{result}: {count}" for result, count in sorted(results.items())), f"(logs in {LOG_DIRECTORY})")
    print(f"reproductions: {results['passed']} passed, {results['FAILED']} failed, {results['skipped']} skipped")
    sys.exit(1 if results["FAILED"] else 0)


if __name__ == "__main__":
    main()
