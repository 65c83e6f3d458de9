# test: pass requires=release-0.4
"""The command line of release 0.4 must read a shadow run that has found a changed type. The control uses this one's."""

import os
import subprocess
import time
from pathlib import Path

from harness import BINARY, IS_CONTROL, Cluster, run_reproduction

from audit.builds import compile_module


def reproduce():
    old_binary, source = os.environ["VATWORK_0_4_BINARY"], Path(__file__).with_name("account.rs")
    old_module, new_module = (compile_module(old_binary, source, features) for features in ("", "added_map"))
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("deploy", "bank", old_module, "--label", "app=bank")
    bank = cluster.connect_client().open_session().import_name("bank")
    flags = ["--label", "app=bank", "--shadow", "--soak", "3s", "--allow-irreversible", "--config", cluster.config_path]
    command = [BINARY if IS_CONTROL else old_binary, "rollout", "start", new_module, *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        while process.poll() is None:
            bank.call("withdraw", amount=1)
            time.sleep(0.1)
        output = process.communicate()[0]
    return process.returncode != 0 or "Account.withdraw" not in output, output


run_reproduction(reproduce)
