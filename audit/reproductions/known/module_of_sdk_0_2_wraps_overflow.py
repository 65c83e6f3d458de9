# test: pass requires=release-0.2
"""A module of the 0.2 SDK from `cargo build --release` wraps integers, so it must not run until it is rebuilt."""

import os
from pathlib import Path

import support
from support import BINARY, build_module, run_reproduction, start_old_cluster


def reproduce():
    support.BINARY = Path(os.environ["VATWORK_0_2_BINARY"])
    module = build_module("positions", uses_plain_cargo=True)
    support.BINARY = BINARY
    rebuilt, cluster = build_module("positions"), start_old_cluster("VATWORK_0_2_BINARY")
    cluster.deploy_component("book", module)
    cluster.call_method("book", "open_position", key=1, owner="bob", quantity=101)
    cluster.convert_with_old_modules()
    assert "was built with an SDK before 0.3" in cluster.run_command("deploy", "other", module).stderr
    assert cluster.run_command("call", "book", "withdraw_amount", '{"amount": 1}', "--one-way").exit_code == 0
    cluster.rebuild_component("book", rebuilt)
    assert cluster.call_method("book", "get_position", key=1)["quantity"] == 101
    balance = cluster.call_method("book", "withdraw_amount", amount=0)
    return balance != 0, f"balance={balance} after withdrawing 1 from 0"


run_reproduction(reproduce)
