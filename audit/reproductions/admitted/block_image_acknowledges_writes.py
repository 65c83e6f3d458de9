# test: fail requires=release-0.3
# test: fail --old-token
# known issue: Lost data and wrong answers
# trigger: The first node of a cluster that grew from one node starts, cut off, on a block image from before the
#   growth
# effect: It acknowledges writes that are lost.
# avoid: Delete such images, or wipe the node.
"""One rolled-back disk of three must lose no acknowledged write.

The first node restarts, cut off, on a block image from before the cluster grew. The cluster grew under release 0.3 and
was then restarted with this one, so the client's token is still valid. With `--old-token` it grew under this release,
and the client still has the token from before. The control restarts the node on its current disk.
"""

import shutil
import signal
import sys
import time

from support import BINARY, IS_CONTROL, Cluster, build_module, get_previous_binary, run_reproduction

HAS_OLD_TOKEN = "--old-token" in sys.argv


def add_node_without_growth(cluster):
    node = cluster.inner.highest_node = cluster.highest_node + 1
    cluster._run_init("--add", cluster.get_host(node))
    cluster.nodes.append(node)
    cluster.start_node(node)


def reproduce():
    binary = BINARY if HAS_OLD_TOKEN else get_previous_binary()
    module, cluster = build_module(binary=binary), Cluster(1, binary=binary, replica_count=3, has_proxy=True)
    cluster.deploy_component("ledger", module)
    directory, token = cluster.get_node_directory(1), cluster.token
    # An image of the block device keeps this file's inode.
    identity_link = cluster.scratch_directory / "directory-identity"
    identity_link.hardlink_to(directory / "directory-identity")
    cluster.stop_node(1, signal.SIGTERM)
    image = shutil.copytree(directory, cluster.scratch_directory / "image")
    cluster.start_node(1)
    assert cluster.wait_until_healthy(60)
    for _ in range(2):
        cluster.add_node() if HAS_OLD_TOKEN else add_node_without_growth(cluster)
    time.sleep(8)
    assert cluster.wait_until_healthy(60) and len(cluster.get_shard_status(1)["replicas"]) == 3
    for node in cluster.nodes:
        cluster.stop_node(node, signal.SIGTERM)
    cluster.inner.binary = BINARY
    for node in cluster.nodes:
        cluster.start_node(node)
    assert cluster.wait_until_healthy(60)
    cluster.call_method("ledger", "record_event", event="before")
    cluster.stop_node(1)
    if not IS_CONTROL:
        cluster.restore_disk(1, image)
        identity_link.replace(directory / "directory-identity")
    cluster.block_directions([(1, 2), (2, 1), (1, 3), (3, 1)])
    cluster.start_node(1)
    time.sleep(5)
    response = cluster.send_http("components/ledger/call/record_event", {"event": "payment"}, token=token, node=1)
    cluster.block_directions([])
    time.sleep(15)
    events = cluster.send_http("components/ledger/call/get_events", node=2)[1]["result"]
    return response[0] == 200 and "payment" not in events, f"node 1 answered {response}; afterwards {events=}"


run_reproduction(reproduce)
