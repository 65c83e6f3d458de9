# test: fail
# known issue: Security
# trigger: Over 5,120 simultaneous TLS handshakes, or a flood from a client's own address
# effect: That client's handshakes are [evicted](journal/design/connection-budgets.md#what-remains).
# avoid: Restrict access to the client port.
"""Idle connections from a client's own address must not evict its TLS handshake.

A low limit on open files keeps the node's budget small. In the control they come from another address.
"""

import resource
import socket
import ssl
import time

from support import IS_CONTROL, Cluster, cleanups, run_reproduction

from audit.cluster import CLIENT_PORT

FILE_LIMIT, IDLE_CONNECTION_COUNT = 1024, 600


def reproduce():
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
    cluster = Cluster(1)
    node_host, client_host, other_host = map(cluster.get_host, (1, 101, 102))

    def open_connection(source_host):
        return cleanups.enter_context(socket.create_connection((node_host, CLIENT_PORT), 10, (source_host, 0)))

    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    connection = open_connection(client_host)
    for _ in range(IDLE_CONNECTION_COUNT):
        open_connection(other_host if IS_CONTROL else client_host)
    time.sleep(1)
    try:
        context.wrap_socket(connection, server_hostname=node_host).close()
    except (ssl.SSLEOFError, ConnectionError) as error:
        return True, f"the handshake failed with error={error!r}"
    return False, "the handshake completed"


run_reproduction(reproduce)
