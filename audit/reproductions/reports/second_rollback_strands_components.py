# test: fail
# known issue: Lost data and wrong answers
# trigger: A release by tag follows a halt, a repetition or a rollback
# effect: Components stay on the bad module, unlisted, and every later release misses them.
# avoid: Select by `--label`, and check `vatwork list`.
"""Two releases of one tag are rolled back, newest first. A later release of the tag must upgrade every component or fail.

With `--repeated`, one release is instead aborted after its canary, started again, and rolled back by the second ID. The
control rolls back only the newest release, or omits the abort.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(os.environ["VATWORK_CHECKOUT"]) / "audit/reproductions/operator"))
from support import BINARY, IS_CONTROL, Cluster, run_reproduction

from audit.builds import compile_module

SOURCE = """
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Escrow {}

#[object]
impl Escrow {
    pub fn get_version(&self) -> u64 {
        VERSION
    }
}

component!(Escrow);
"""
NAMES = [f"escrow{index}" for index in range(4)]


def reproduce():
    modules = {version: compile_module(BINARY, SOURCE.replace("VERSION", str(version))) for version in (1, 2, 3, 4)}
    cluster = Cluster()
    cluster.query_json("tag", "set", "escrow", modules[1])
    for name in NAMES:
        cluster.query_json("deploy", name, "tag:escrow")

    def run_step(*arguments):
        result = cluster.run_command("rollout", *arguments)
        versions = [cluster.call_method(name, "get_version") for name in NAMES]
        print(
            f"rollout {arguments[0]}: exit_code={result.returncode} versions={versions}\n{result.stdout}\n{result.stderr}"
        )
        return result.returncode, versions

    def release_version(version):
        return run_step("start", modules[version], "--tag", "escrow", "--soak", "0s")

    if "--repeated" in sys.argv:
        if not IS_CONTROL:
            run_step("start", modules[2], "--tag", "escrow", "--soak", "0s", "--manual-promotion")
            run_step("abort", 1)
        assert release_version(2) == (0, [2] * 4)
        rollback = run_step("rollback", 1 if IS_CONTROL else 2)
    else:
        assert release_version(2) == (0, [2] * 4)
        assert release_version(3) == (0, [3] * 4)
        rollback = run_step("rollback", 2)
        assert rollback == (0, [2] * 4)
        rollback = rollback if IS_CONTROL else run_step("rollback", 1)
    exit_code, versions = release_version(4)
    return exit_code != 0 or versions == [4] * 4, (
        f"the last rollback has exit_code={rollback[0]} and versions={rollback[1]}; "
        f"the release of version 4 then has exit_code={exit_code} and versions={versions}"
    )


run_reproduction(reproduce)
