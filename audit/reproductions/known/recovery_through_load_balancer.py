# test: pass
"""`cluster recover` overlooks no running node, and the newest log prevails, even through a TCP load balancer.

Node 1 is lost, node 3 has a stale log and node 2 the newest. Declaring node 2 lost too must be refused, because it runs.
The control uses the nodes' own addresses.
"""

import contextlib
import random
import re
import socket
import threading

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

from audit.cluster import CLIENT_PORT

ATTEMPT_COUNT = 5


def copy_bytes(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def balance_connections(listener: socket.socket, hosts: list[str]) -> None:
    generator = random.Random(0)
    while True:
        inbound, _ = listener.accept()
        outbound = socket.create_connection((generator.choice(hosts), CLIENT_PORT))
        for sockets in ((inbound, outbound), (outbound, inbound)):
            threading.Thread(target=copy_bytes, args=sockets, daemon=True).start()


def reproduce() -> tuple[bool, str]:
    cluster = Cluster()
    cluster.deploy_component("counter", COUNTER_V1)
    cluster.stop_node(3)
    expected = cluster.call_method("counter", "increment", amount=5)
    for node in (1, 2):
        cluster.stop_node(node)
    for node in (2, 3):
        cluster.start_node(node)
    preview = ("cluster", "recover", "--lost-nodes", 1)
    assert wait_until(lambda: cluster.run_command(*preview).exit_code == 0, 60)
    if not IS_CONTROL:
        listener = socket.create_server((cluster.get_host(1), 0))
        hosts = [cluster.get_host(node) for node in (2, 3)]
        threading.Thread(target=balance_connections, args=(listener, hosts), daemon=True).start()
        endpoints = 'endpoints = ["{}:{}"]'.format(*listener.getsockname())
        cluster.config_path.write_text(re.sub(r"endpoints = \[[^]]*]", endpoints, cluster.config_path.read_text()))

    for _ in range(ATTEMPT_COUNT):
        result = cluster.run_command("cluster", "recover", "--lost-nodes", "1,2", "--accept-data-loss")
        if "node=2 is running" not in result.stderr:
            return True, f"the command overlooked node=2: {result}"
    cluster.recover_cluster([1])
    total = cluster.call_method("counter", "get")
    return total != expected, f"{total=}, {expected=}"


run_reproduction(reproduce)
