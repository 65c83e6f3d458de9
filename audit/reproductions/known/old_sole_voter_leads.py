# test: pass
# test: pass --image
# test: pass --lagging-peer
# test: pass --block-image
"""One node restarts, in a partition, on a disk from when it was its shard's sole voter. It must not serve from it.

Default: three founders, and `set-replicas` rose from 1 to 3.
`--lagging-peer`: a sole founder with `learned-seeds` reaches only a node that was cut off just after it joined.
`--image`: the whole directory of a sole founder is from before the growth.
`--block-image`: the same, and `directory-identity` keeps its inode, as it does in an image of the block device.
The node is sent the tokens from before and after the growth. A block image gets those that the real cluster accepts.
With `--restarts` the node restarts five more times in the partition, so that its term is the highest.
The control restarts the node, in the same partition, on its current disk.
"""

import shutil
import sys
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, build_module, run_reproduction, wait_until

INCREMENT_PATH = "/v1/components/counter/call/increment"
GET_PATH = "/v1/components/counter/call/get"


def add_lagging_peer(cluster):
    """Kills node 2 while it receives its first snapshots, for which both groups get a few MB of data."""
    cluster.deploy_component("party", build_module("party"))
    for module in COUNTER_V1.parent.glob("*.wasm"):
        cluster.query_json("upload", module)
    for seed in range(16):
        cluster.call_method("party", "store_blob", seed=seed)
    cluster.add_node()
    assert wait_until(lambda: "node joined" in cluster.get_log_path(1).read_text(), 20, 0.01)
    time.sleep(0.3)
    cluster.stop_node(2)


def reproduce():
    has_lagging_peer, is_block_image = "--lagging-peer" in sys.argv, "--block-image" in sys.argv
    is_image = is_block_image or "--image" in sys.argv
    is_grown = has_lagging_peer or is_image
    flags = ["--log-truncation-mib", "2", "--snapshot-mib-per-s", "8"] if has_lagging_peer else []
    cluster = Cluster(1, flags, has_proxy=True) if is_grown else Cluster(replica_count=1, has_proxy=True, shard_count=3)
    # HTTP resolves the name in the control group, so the component is on that group's node.
    node = cluster.get_shard_status(0)["leader"]
    shard = next(entry["shard"] for entry in cluster.list_shards()[1:] if entry["leader"] == node)
    cluster.deploy_component("counter", COUNTER_V1, shard)
    cluster.call_method("counter", "increment", amount=1)
    identity_path = cluster.get_node_directory(node) / "directory-identity"
    identity_link = cluster.scratch_directory / "directory-identity"
    if is_block_image:
        identity_link.hardlink_to(identity_path)
    copy, first_token = cluster.copy_disk(node), cluster.token
    if has_lagging_peer:
        add_lagging_peer(cluster)
    if is_grown:
        cluster.add_node()
        cluster.add_node()
    else:
        cluster.query_json("cluster", "set-replicas", 3)
    time.sleep(8)
    is_healthy = cluster.wait_until_healthy(60)
    cluster.print_status()
    assert is_healthy, "the groups did not grow to three replicas"
    assert cluster.call_method("counter", "increment", amount=10) == 11
    tokens = {first_token, cluster.token}
    if is_block_image:
        tokens = {token for token in tokens if cluster.send_http(node, GET_PATH, token=token)[0] == 200}
    cluster.stop_node(node)
    if is_image and not IS_CONTROL:
        cluster.restore_disk(node, copy)
        if is_block_image:
            identity_link.replace(identity_path)
    elif not IS_CONTROL:
        shutil.rmtree(cluster.get_node_directory(node) / "store")
        shutil.copytree(copy / "store", cluster.get_node_directory(node) / "store")
    cluster.partition_nodes([node, 2] if has_lagging_peer else [node])
    if has_lagging_peer:
        cluster.start_node(2)
    cluster.start_node(node)
    time.sleep(3)
    answers = [cluster.send_http(node, INCREMENT_PATH, {"amount": 100}, key="last", token=token) for token in tokens]
    assert answers, "the real cluster accepts no token"
    for _ in range(5 if "--restarts" in sys.argv else 0):
        cluster.stop_node(node)
        cluster.start_node(node)
        time.sleep(2)
    cluster.block_directions([])
    time.sleep(15)
    is_healthy = cluster.wait_until_healthy(60)
    cluster.print_status()
    totals = {peer: cluster.send_http(peer, GET_PATH) for peer in cluster.nodes}
    return any(status == 200 and answer["result"] != 111 for status, answer in answers), (
        f"after acknowledged increments of 1 and 10, node {node} answered one of 100 with {answers}; "
        f"after the partition: is_healthy={is_healthy}, totals by node: {totals}"
    )


run_reproduction(reproduce)
