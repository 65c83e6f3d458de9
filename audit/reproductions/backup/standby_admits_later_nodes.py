# test: pass
# test: fail requires=release-0.4 --release-0.4
# known issue: Security
# trigger: Release 0.4 ran `cluster init --successor-of`, and the original cluster then added nodes
# effect: Such a node's key [joins the successor](journal/bugs/standby-admits-later-nodes.md), and gets an operator token.
# avoid: Create an unused standby again, or [replace the authority](docs/deployment.md#certificates).
"""A successor that was prepared in advance admits the keys of nodes that the original cluster got afterwards.

The original has nodes 1 to 3, and the standby gets 4 to 6. The original then adds its own 4 to 7, and is lost.
After the restore, its node 7 starts with the standby's `cluster.toml`, which holds no secret.
`--control` prepares the successor after the additions. With `--release-0.4`, that release prepares it.
"""

import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(os.environ["VATWORK_CHECKOUT"]) / "audit/reproductions/operator"))
from support import BINARY, IS_CONTROL, Cluster, run_reproduction, wait_until

from audit.cluster import CLIENT_PORT, PEER_PORT
from audit.verdict import log_event

COMPONENTS = Path(os.environ["VATWORK_COMPONENTS"])
PORTS = ("--client-port", CLIENT_PORT, "--peer-port", PEER_PORT)
OLD_NODE = 7


def check_successor():
    cluster = Cluster()
    original, standby, archive = cluster.directory, cluster.root / "standby", cluster.root / "archive"
    standby_hosts = [f"{cluster.subnet}.{index}" for index in (101, 102, 103)]

    def prepare_standby():
        if "--release-0.4" in sys.argv:
            cluster.binary = os.environ["VATWORK_0_4_BINARY"]
        cluster.query_json(
            "cluster", "init", "--successor-of", original, "--output-dir", standby, *PORTS, *standby_hosts
        )
        cluster.binary = BINARY

    cluster.query_json("deploy", "counter", COMPONENTS / "counter_v1.wasm")
    if not IS_CONTROL:
        prepare_standby()
    added_hosts = [f"{cluster.subnet}.{node}" for node in range(4, OLD_NODE + 1)]
    cluster.query_json("cluster", "init", "--add", "--output-dir", original, *PORTS, *added_hosts)
    if IS_CONTROL:
        prepare_standby()
    cluster.query_json("backup", archive)
    cluster.stop_nodes()

    cluster.directory, cluster.config_path = standby, standby / "client.toml"
    cluster.nodes = sorted(int(path.name[5:]) for path in standby.glob("node-*"))
    cluster.start_nodes()
    cluster.query_json("restore", archive, "--keep-tokens")
    log_event(f"the successor has nodes={cluster.nodes}")

    old_directory = original / f"node-{OLD_NODE}"
    shutil.copy(standby / f"node-{cluster.nodes[0]}/cluster.toml", old_directory)
    cluster.directory = original
    cluster.start_node(OLD_NODE)

    def count_replicas():
        shards = (cluster.get_status() or {"shards": []})["shards"]
        return sum(OLD_NODE in shard["replicas"] for shard in shards)

    replica_count = wait_until(count_replicas, 20, 1)
    recovery = cluster.run_command(
        "token", "recover", "old", "--node-config", old_directory / "node.toml", "--timeout", 10
    )
    log_event(f"`token recover` has exit_code={recovery.returncode}: {recovery.stderr[:200]}")
    is_held = not replica_count and recovery.returncode != 0
    return is_held, (
        f"the lost site's node={OLD_NODE} has replica_count={replica_count} in the successor, "
        f"and got an operator token: {recovery.returncode == 0}"
    )


run_reproduction(check_successor)
