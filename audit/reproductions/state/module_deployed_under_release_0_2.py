# test: pass requires=release-0.2 --sdk-0.3
# test: pass requires=release-0.2 --wrapping-default --sdk-0.3
# test: pass requires=release-0.2 --wrapping --sdk-0.3
"""Modules of the 0.3 SDK are deployed on nodes of release 0.2, which are then upgraded.

An idle record must keep its default in the next upgrade. The control starts with the current binary.
With `--wrapping`: a module without overflow checks is suspended, and answers its queued call after an upgrade.
With `--wrapping-default`: an idle record must keep its default when such a module is replaced. The control is the same.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import harness
from harness import BINARY, IS_CONTROL, Cluster, build_module, run_command, run_reproduction

SOURCE_NAME = "clock_default_disables_check.rs"


def build_wrapping_module(directory):
    run_command("new", "component", cwd=directory, binary=harness.SDK_BINARY)
    project = Path(directory) / "component"
    shutil.copyfile(harness.SOURCE_DIRECTORY / SOURCE_NAME, project / "src/lib.rs")
    environment = {**os.environ, "CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS": str(IS_CONTROL).lower()}
    command = ["cargo", "build", "--release", "--target", "wasm32-unknown-unknown"]
    subprocess.run(command, cwd=project, env=environment, check=True, capture_output=True)
    return project / "target/wasm32-unknown-unknown/release/component.wasm"


def upgrade_nodes(cluster):
    run_command("cluster", "down", "--data-dir", cluster.data_directory)
    harness.BINARY = BINARY
    run_command("cluster", "up", "--nodes", cluster.node_count, "--data-dir", cluster.data_directory)


def find_unanswered_call():
    rebuilt = build_module(SOURCE_NAME, "")
    with tempfile.TemporaryDirectory() as directory:
        module = build_wrapping_module(directory)
        harness.BINARY = os.environ["VATWORK_0_2_BINARY"]
        with Cluster(1) as cluster:
            cluster.deploy("ledger", module)
            upgrade_nodes(cluster)
            cluster.call("ledger", "open_account", "--one-way")
            deadline_s = time.monotonic() + 60
            while not IS_CONTROL and "without overflow checks" not in cluster.run("inspect", "ledger"):
                assert time.monotonic() < deadline_s, "the component is not suspended"
                time.sleep(0.2)
            assert cluster.try_upgrade("ledger", rebuilt, "--allow-removed-methods", "--confirm-defaults")
            return [] if cluster.call("ledger", "get_account") else ["the queued call has opened no account"]


def find_changed_default():
    v1, v2, v3 = (build_module(SOURCE_NAME, f"v{number},control") for number in range(1, 4))
    harness.BINARY = BINARY if IS_CONTROL else os.environ["VATWORK_0_2_BINARY"]
    with Cluster(1) as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account")
        assert cluster.try_upgrade("ledger", v2)
        upgrade_nodes(cluster)
        expected = cluster.call("ledger", "get_account")
        cluster.try_upgrade("ledger", v3)
        account = cluster.call("ledger", "get_account")
    return [] if account == expected else [f"account={account}, expected={expected}"]


def find_changed_default_of_wrapping_module():
    v1, v3 = (build_module(SOURCE_NAME, feature) for feature in ("v1", "v3"))
    with tempfile.TemporaryDirectory() as directory:
        v2 = build_wrapping_module(directory)
        harness.BINARY = os.environ["VATWORK_0_2_BINARY"]
        with Cluster(1) as cluster:
            cluster.deploy("ledger", v1)
            cluster.call("ledger", "open_account")
            assert cluster.try_upgrade("ledger", v2)
            expected = cluster.call("ledger", "get_account")
            upgrade_nodes(cluster)
            if not cluster.try_upgrade("ledger", v3):
                return []
            account = cluster.call("ledger", "get_account")
    return [] if account == expected else [f"account={account}, expected={expected}"]


if "--wrapping-default" in sys.argv:
    run_reproduction(find_changed_default_of_wrapping_module)
else:
    run_reproduction(find_unanswered_call if "--wrapping" in sys.argv else find_changed_default)
