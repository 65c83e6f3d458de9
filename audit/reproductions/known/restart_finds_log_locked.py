# test: pass
"""`cluster up` follows the SIGKILL of a node that has many client connections. It must restart the node.

The control waits until the process has released its files.
"""

import contextlib
import os
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from support import BINARY, IS_CONTROL, cleanups, run_reproduction

CONNECTION_COUNT = 4000


def reproduce():
    directory = Path(cleanups.enter_context(tempfile.TemporaryDirectory(prefix="known-"))) / "data"
    cleanups.callback(subprocess.run, [BINARY, "cluster", "down", "--data-dir", directory], capture_output=True)
    command = [BINARY, "cluster", "up", "--nodes", "1", "--data-dir", directory, "--", "--core-count", "2"]
    subprocess.run(command, check=True, capture_output=True)
    host, port = tomllib.loads((directory / "client.toml").read_text())["endpoints"][0].split(":")
    for attempt in range(1, 31):
        with contextlib.ExitStack() as connections:
            for _ in range(CONNECTION_COUNT):
                connections.enter_context(socket.create_connection((host, int(port)), 10))
            time.sleep(0.3)
            os.kill(int((directory / "node-1/pid").read_text()), signal.SIGKILL)
            time.sleep(1 if IS_CONTROL else 0.004 * (attempt % 10))
            result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            return True, f"restart {attempt} failed: {result.stderr.replace(str(directory), 'data')[-400:]}"
    return False, f"{attempt} restarts succeeded"


run_reproduction(reproduce)
