"""Runs scenarios on local clusters. The last line of output is the number of violations."""

import argparse
import dataclasses
import inspect
import json
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from audit.context import SCENARIOS, Release
from audit.modules import COMMON_MODULES, prepare_modules
from audit.runner import RunSettings, run_scenario
from audit.timings import UNKNOWN_TIMING, read_timings, record_timings

CORES_PER_JOB = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/audit", description=__doc__)
    parser.add_argument("selectors", nargs="+", metavar="SCENARIO", help="a scenario, a group, `all`, or `list`")
    parser.add_argument("--binary", type=Path, default=Path("target/release/vatwork"), help="default: %(default)s")
    parser.add_argument(
        "--previous-binary",
        type=Path,
        action="append",
        default=[],
        help="a release from which to test the upgrade; if repeated, all run the modules of the last one's SDK",
    )
    parser.add_argument("--seed", type=int, default=1, help="fixes the choices of requests and faults")
    parser.add_argument(
        "--jobs",
        type=int,
        default=max(len(os.sched_getaffinity(0)) // CORES_PER_JOB, 1),
        help=f"scenarios at a time; default: one for every {CORES_PER_JOB} cores",
    )
    parser.add_argument("--work-directory", type=Path, required=True, help="for evidence")
    parser.add_argument("--record-timings", action="store_true", help="update audit/timings.txt")
    arguments = parser.parse_args()
    known_selectors = {"all", "list", *SCENARIOS, *(scenario.group for scenario in SCENARIOS.values())}
    if unknown_selectors := sorted(set(arguments.selectors) - known_selectors):
        parser.error(f"unknown scenarios or groups {unknown_selectors}; `list` prints them")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    if "list" in arguments.selectors:
        for name, scenario in SCENARIOS.items():
            print(f"{scenario.group:13}{name:28}{(inspect.getdoc(scenario.run) or '').splitlines()[0]}")
        return 0
    names = [name for name, scenario in SCENARIOS.items() if {name, scenario.group, "all"} & {*arguments.selectors}]
    binary, work_directory = arguments.binary.resolve(strict=True), arguments.work_directory.resolve()
    output_directory = work_directory / "runs"
    output_directory.mkdir(parents=True, exist_ok=True)
    modules = [*COMMON_MODULES, *(module for name in names for module in SCENARIOS[name].modules)]
    settings = RunSettings(binary, prepare_modules(binary, modules), output_directory, arguments.seed, None)
    timings = read_timings()
    runs: list[tuple[str, RunSettings]] = []
    for name in sorted(names, key=lambda name: timings.get(name, UNKNOWN_TIMING), reverse=True):
        if not SCENARIOS[name].needs_previous_release:
            runs.append((name, settings))
        elif not arguments.previous_binary:
            print(f"{name}: skipped without --previous-binary")
        else:
            previous_modules = prepare_modules(arguments.previous_binary[-1], COMMON_MODULES)
            for path in arguments.previous_binary:
                release = Release(path.absolute(), previous_modules)
                runs.append((name, dataclasses.replace(settings, previous_release=release)))
    # Each scenario gets a new process, because gRPC's threads outlive their channels.
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as executor:
        summaries = [future.result() for future in [executor.submit(run_scenario, *run) for run in runs]]
    if arguments.record_timings:
        record_timings({summary["scenario"]: summary["timing"] for summary in summaries})
    for summary in summaries:
        print(json.dumps(summary))
    violation_count = sum(summary["violation_counts"].total() for summary in summaries)
    print(f"operations checked: {sum(summary['evidence']['operations'] for summary in summaries)}")
    print(f"faults injected: {sum(summary['fault_count'] for summary in summaries)}")
    print(f"violations: {violation_count}")
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(main())
