# test: pass
"""A flood of idle connections evicts only unfinished handshakes of its own address, and their retry succeeds.

A low limit on open files keeps the node's budget small. The control has no flood.
"""

import http.client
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

    def finish_handshake(connection):
        """Returns an HTTP connection over `connection`."""
        client = http.client.HTTPConnection(node_host, CLIENT_PORT)
        client.sock = context.wrap_socket(connection, server_hostname=node_host)
        return client

    def request_status(client):
        client.request("POST", "/v1/sessions", "{}", {"Authorization": f"Bearer {cluster.token}"})
        response = client.getresponse()
        response.read()
        return response.status

    authenticated_client = finish_handshake(open_connection(client_host))
    assert request_status(authenticated_client) == 200
    other_connection = open_connection(other_host)
    for _ in range(0 if IS_CONTROL else IDLE_CONNECTION_COUNT):
        open_connection(client_host)
    time.sleep(1)
    try:
        clients = [authenticated_client, *map(finish_handshake, (other_connection, open_connection(client_host)))]
        statuses = [request_status(client) for client in clients]
    except (OSError, http.client.HTTPException) as error:
        return True, f"a connection failed with error={error!r}"
    return statuses != [200] * 3, f"{statuses=}"


run_reproduction(reproduce)
