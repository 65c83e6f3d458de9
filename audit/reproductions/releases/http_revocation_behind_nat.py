# test: pass
"""`DELETE /v1/tokens/ID` must succeed on a sole node that cannot reach its own `client_address`, as behind NAT.

The node listens on another port than it advertises. The control keeps both equal.
"""

import re
import signal

from harness import IS_CONTROL, Cluster, run_reproduction

from audit import cluster as audit_cluster
from audit.verdict import wait_until


def reproduce():
    cluster = Cluster(1, replica_count=1)
    token = cluster.query_json("token", "create", "job", "--operator")
    if not IS_CONTROL:
        cluster.stop_node(1, signal.SIGTERM)
        path = cluster.get_node_directory(1) / "node.toml"
        audit_cluster.CLIENT_PORT += 50
        text = re.sub(r"(?m)^client_listen_address.*\n", "", path.read_text())
        path.write_text(f'client_listen_address = "{cluster.get_host(1)}:{audit_cluster.CLIENT_PORT}"\n{text}')
        cluster.start_node(1)
        assert wait_until(lambda: cluster.send_http(1, "/v1/tokens", method="GET")[0] == 200, 30)
    statuses = []
    for _ in range(2):
        response = cluster.send_http(1, f"/v1/tokens/{token['id']}", method="DELETE", timeout_s=45)
        print(f"{response=}")
        statuses.append(response[0])
    return 200 not in statuses, f"{statuses=}"


run_reproduction(reproduce)
