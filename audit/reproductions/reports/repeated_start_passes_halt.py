# test: fail
# known issue: Lost data and wrong answers
# trigger: `rollout start` is repeated after a halt
# effect: It ends with exit code 0, and every component on the trapping version.
# avoid: Do not let a pipeline retry a halted rollout.
"""A pipeline repeats `rollout start` after the rollout has halted on traps. No repetition may succeed or move the tag.

Every call of the new version traps. With `--single` the tag has one component. The control does not repeat the command.
"""

import os
import sys
import threading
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
        BODY
    }
}

component!(Escrow);
"""
COMPONENT_COUNT, CANARY_COUNT = (1, 1) if "--single" in sys.argv else (6, 3)
NAMES = [f"escrow{index}" for index in range(COMPONENT_COUNT)]
REPETITION_COUNT = 2


def reproduce():
    intact_module, trapping_module = (
        compile_module(BINARY, SOURCE.replace("BODY", body)) for body in ("1", 'panic!("defect")')
    )
    cluster = Cluster()
    cluster.query_json("tag", "set", "escrow", intact_module)
    for name in NAMES:
        cluster.query_json("deploy", name, "tag:escrow")
    stop_event = threading.Event()

    def list_trapping_names():
        return [name for name in NAMES if cluster.send_http(f"/v1/components/{name}/call/get_version")[0] != 200]

    def send_calls():
        while not stop_event.wait(0.3):
            list_trapping_names()

    def start_rollout():
        result = cluster.run_command(
            "rollout", "start", trapping_module, "--tag", "escrow", "--canary", CANARY_COUNT, "--soak", "5s"
        )
        print(f"exit_code={result.returncode}\n{result.stdout}\n{result.stderr}")
        return result

    thread = threading.Thread(target=send_calls, daemon=True)
    thread.start()
    results = [start_rollout()]
    assert "halted" in results[0].stderr and len(list_trapping_names()) == CANARY_COUNT
    while not IS_CONTROL and len(results) <= REPETITION_COUNT and results[-1].returncode != 0:
        results.append(start_rollout())
    stop_event.set()
    thread.join()
    trapping_count = len(list_trapping_names())
    cluster.query_json("deploy", "spawned", "tag:escrow")
    is_tag_moved = cluster.send_http("/v1/components/spawned/call/get_version")[0] != 200
    return results[-1].returncode != 0 and not is_tag_moved, (
        f"exit_codes={[result.returncode for result in results]}, is_tag_moved={is_tag_moved}, "
        f"trapping_count={trapping_count} of {COMPONENT_COUNT}"
    )


run_reproduction(reproduce)
