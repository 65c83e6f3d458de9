"""Runs the scripts of `reproductions/` in parallel, and compares each verdict with its expectation."""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .declarations import SCRIPT_DIRECTORY, Reproduction, list_reproductions

SCRIPT_TIMEOUT_S = 420
CORES_PER_SCRIPT = 2


def is_runnable(reproduction: Reproduction) -> bool:
    return {
        None: True,
        "root": os.getuid() == 0,
        "release-0.1": "VATWORK_PREVIOUS_BINARY" in os.environ,
        "release-0.2": "VATWORK_0_2_BINARY" in os.environ,
    }[reproduction.requirement]


def run_script(script: str, arguments: list[str], log_path: Path) -> int | None:
    """Returns the exit code, or None after SCRIPT_TIMEOUT_S. Kills the processes that the script leaves behind."""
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
            return process.wait(SCRIPT_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            # SIGINT runs the script's cleanup, which thaws and unmounts its file systems.
            process.send_signal(signal.SIGINT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(30)
            return None
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def has_missed_trigger(log_path: Path) -> bool:
    return "missed trigger:" in log_path.read_text(errors="replace").rstrip().rpartition("\n")[2]


def run_reproduction(reproduction: Reproduction, is_control: bool, log_directory: Path) -> str:
    """Prints and returns the result."""
    if not is_runnable(reproduction):
        print(f"{'skipped':24}{reproduction.name}")
        return "skipped"
    log_path = log_directory / f"{reproduction.name.replace('/', '-').replace(' ', '')}.log"
    start_s = time.monotonic()
    exit_code = run_script(reproduction.script, reproduction.arguments + ["--control"] * is_control, log_path)
    if reproduction.expectation == "race" and exit_code == 2 and not is_control and has_missed_trigger(log_path):
        result = "inconclusive"
    elif is_control or reproduction.expectation != "fail":
        result = "passed" if exit_code == 0 else "FAILED"
    else:
        result = "unexpected pass" if exit_code == 0 else "expected failure" if exit_code == 1 else "inconclusive"
    line_count = {"FAILED": 40, "inconclusive": 1}.get(result)
    excerpt = log_path.read_text(errors="replace").splitlines()[-line_count:] if line_count else []
    print("\n    ".join([f"{result:17}{time.monotonic() - start_s:3.0f} s  {reproduction.name}", *excerpt]))
    return result


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/reproduce", description=__doc__)
    parser.add_argument("prefixes", nargs="*", metavar="PREFIX", help="default: every test that is not `manual`")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, and require a pass")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCRIPT))
    options = parser.parse_args()
    # A shell's background job ignores SIGINT, and its children inherit that unless it has a handler.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    entries = list_reproductions()
    for prefix in options.prefixes:
        if not any(entry.name.startswith(prefix) for entry in entries):
            parser.error(f"no test starts with prefix={prefix!r}")
    prefixes = tuple(options.prefixes)
    selection = [
        entry for entry in entries if (entry.name.startswith(prefixes) if prefixes else entry.expectation != "manual")
    ]
    log_directory = Path(os.environ["VATWORK_BUILD_CACHE"]) / "logs"
    log_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = Counter(pool.map(lambda entry: run_reproduction(entry, options.control, log_directory), selection))
    print(", ".join(f"{result}: {count}" for result, count in sorted(results.items())), f"(logs in {log_directory})")
    sys.exit(1 if results["FAILED"] else 0)


if __name__ == "__main__":
    main()
