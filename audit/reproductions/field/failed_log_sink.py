# test: pass 1
"""The nodes' standard error stops accepting writes, as when a log collector exits or hangs. Calls must go on.

Usage: field/failed_log_sink [closed] [NODE] [--control]. By default the pipes of all nodes are full.
"""

import fcntl
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "known"))
from support import BINARY, COUNTER_V1, COUNTER_V2, IS_CONTROL, Cluster, run_reproduction


def fill_pipe(descriptor):
    """Fills the pipe through a second open file, so that the node's own stays blocking."""
    second = os.open(f"/proc/self/fd/{descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        while True:
            os.write(second, b"\n")
    except BlockingIOError:
        os.close(second)


def reproduce():
    mode = "closed" if "closed" in sys.argv else "blocked"
    faulty_nodes = [int(argument) for argument in sys.argv[1:] if argument.isdigit()] or [1, 2, 3]
    cluster = Cluster()
    cluster.deploy_component("counter", COUNTER_V1)
    cluster.deploy_component("other", COUNTER_V1)
    pipes = []
    for node in cluster.nodes:
        cluster.stop_node(node)
        reader, writer = os.pipe()
        fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1 << 18)
        command = [
            BINARY,
            "node",
            "run",
            "--config",
            cluster.get_node_directory(node) / "node.toml",
            "--core-count",
            "2",
        ]
        cluster.processes[node] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=writer, stderr=writer)
        pipes.append((reader, writer))
        if not cluster.wait_until_healthy(60):
            raise RuntimeError(f"node={node} did not rejoin")
    for reader, writer in [] if IS_CONTROL else [pipes[node - 1] for node in faulty_nodes]:
        fill_pipe(writer) if mode == "blocked" else os.close(reader)
    # Each of these makes a node write a log record.
    cluster.run_command("call", "other", "no_such_method", "{}", "--one-way", "--timeout", 10)
    upgrade = cluster.run_command("upgrade", "other", COUNTER_V2, "--timeout", 20)
    time.sleep(5)
    call = cluster.run_command("call", "counter", "increment", '{"amount": 1}', "--timeout", 30)
    print(upgrade.stderr, call.stderr)
    cluster.print_status()
    exit_codes = {node: process.poll() for node, process in cluster.processes.items()}
    has_bug = upgrade.exit_code or call.exit_code or any(code is not None for code in exit_codes.values())
    return (
        has_bug,
        f"mode={mode} faulty_nodes={faulty_nodes} node exit_codes={exit_codes} upgrade exit_code={upgrade.exit_code} call exit_code={call.exit_code}",
    )


run_reproduction(reproduce)
