# test: fail
# known issue: Lost data and wrong answers
# trigger: A `--shadow` candidate differs in a handler or its context, adds a method, moves, or has a second run
# effect: The report says `same` for a version that pays 100 times the amount.
# avoid: Do not rely on `--shadow` alone.
"""A new version stores a wrong balance and adds a method. No stored type changes, so `rollout start --shadow` must fail.

In the control the new version adds no method.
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
pub struct Account {
    balance: u64,
}

#[object]
impl Account {
    pub fn deposit(&mut self, amount: u64) {
        self.balance += amount * FACTOR;
    }

    METHOD
}

component!(Account);
"""


def compile_account(factor, method):
    return compile_module(BINARY, SOURCE.replace("FACTOR", str(factor)).replace("METHOD", method))


def reproduce():
    old_module = compile_account(1, "")
    new_module = compile_account(100, "" if IS_CONTROL else "pub fn get_balance(&self) -> u64 { self.balance }")
    cluster, stop_event = Cluster(1), threading.Event()
    cluster.query_json("deploy", "account", old_module)

    def send_deposits():
        while not stop_event.wait(0.05):
            cluster.send_http("/v1/components/account/call/deposit", {"amount": 1})

    thread = threading.Thread(target=send_deposits, daemon=True)
    thread.start()
    result = cluster.run_command("rollout", "start", new_module, "--from", old_module, "--shadow", "--soak", "4s")
    stop_event.set()
    thread.join()
    print(result.stdout, result.stderr)
    assert "no delivery was sampled" not in result.stderr
    return "differs" in result.stderr, (
        f"the new version credits 100 times the amount, and --shadow has exit_code={result.returncode}"
    )


run_reproduction(reproduce)
