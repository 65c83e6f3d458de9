# test: fail
# known issue: Security
# trigger: Nodes are added to a cluster after `cluster init --successor-of` has prepared its standby
# effect: The standby admits those nodes, which can get an operator token. Both issue the same node IDs.
# avoid: Create the successor again after adding nodes.
"""A successor that was created in advance shares node IDs with the nodes that the old cluster adds later.

The old cluster then adds node 4 and retires it. Its clients' reissued `ca.pem` now refuses the successor's node 4.
The control creates the successor after those steps.
"""

import socket
import ssl
import subprocess
import tempfile
from pathlib import Path

from releases import BINARY, IS_CONTROL, cleanups, run_reproduction

from audit.cluster import CLIENT_PORT, PEER_PORT, reserve_subnet
from audit.verdict import wait_until


def run_vatwork(*arguments):
    subprocess.run([BINARY, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def reproduce():
    directory = Path(cleanups.enter_context(tempfile.TemporaryDirectory()))
    subnet, reservation = reserve_subnet()
    cleanups.callback(reservation.close)
    old, new = directory / "old", directory / "new"

    def init_cluster(output_directory, host_numbers, *flags):
        ports = ["--client-port", CLIENT_PORT, "--peer-port", PEER_PORT]
        hosts = [f"{subnet}.{number}" for number in host_numbers]
        run_vatwork("cluster", "init", "--output-dir", output_directory, *ports, *flags, *hosts)

    init_cluster(old, [1, 2, 3])
    if not IS_CONTROL:
        init_cluster(new, [11, 12, 13], "--successor-of", old)
    init_cluster(old, [4], "--add")
    run_vatwork("cluster", "certificates", "revoke", old, 4)
    if IS_CONTROL:
        init_cluster(new, [11, 12, 13], "--successor-of", old)
    node_directories = sorted(new.glob("node-*"))
    run_vatwork("node", "bootstrap", "--config", node_directories[0] / "node.toml")
    for node_directory in node_directories:
        command = [BINARY, "node", "run", "--config", node_directory / "node.toml", "--core-count", "2"]
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        cleanups.callback(process.wait)
        cleanups.callback(process.kill)
    status = [BINARY, "cluster", "status", "--config", new / "client.toml"]
    assert wait_until(lambda: subprocess.run(status, capture_output=True).returncode == 0, 60, 0.5)
    context, failures = ssl.create_default_context(cafile=old / "ca.pem"), []
    for number, node_directory in zip([11, 12, 13], node_directories, strict=True):
        try:
            with socket.create_connection((f"{subnet}.{number}", CLIENT_PORT), 5) as connection:
                context.wrap_socket(connection, server_hostname=f"{subnet}.1").close()
        except ssl.SSLCertVerificationError as error:
            failures.append(f"{node_directory.name}: {error.verify_message}")
    return failures, f"the successor has {[path.name for path in node_directories]}; an old client refuses {failures}"


run_reproduction(reproduce)
