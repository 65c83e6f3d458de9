# test: fail
# known issue: Other defects
# trigger: A spawn tree's root is lost in `replace-shards`
# effect: `terminate --tree` fails, and the descendants keep running.
# avoid: Terminate each descendant.
"""After `replace-shards`, `terminate --tree` of a lost component fails, and its descendants keep running.

The control terminates the tree without the loss.
"""

import time

from harness import IS_CONTROL, Cluster, build_escrow, build_release, refer_to, run_and_print, run_reproduction

from audit.faults import list_directions
from audit.verdict import wait_until


def reproduce():
    modules = [build_escrow(), build_release(1)]
    cluster = Cluster(6, shard_count=2, has_proxy=True)
    cluster.query_json("cluster", "placement", "off")
    root = cluster.deploy_component("hub", modules[0], 1)["component"]
    cluster.deploy_component("peer", modules[0], 2)
    module = cluster.query_json("upload", modules[1])["module"]
    cluster.call_method("hub", "spawn_children", spawner={"$ref": "spawner"}, module=module, count=20)
    assert wait_until(lambda: len(cluster.query_json("list")) == 22, 60)
    if not IS_CONTROL:
        assert cluster.wait_until_healthy(60)
        entry = cluster.get_shard_status(1)
        survivor = min({*entry["replicas"]} - {entry["leader"]})
        lost_nodes = [node for node in entry["replicas"] if node != survivor]
        cluster.block_directions(list_directions([survivor], lost_nodes))
        time.sleep(0.3)
        cluster.call_method("hub", "monitor_peer", peer=refer_to("peer"))
        time.sleep(1)
        for node in lost_nodes:
            cluster.stop_node(node)
        cluster.block_directions([])
        cluster.inner.nodes = [node for node in cluster.nodes if node not in lost_nodes]
        cluster.recover_cluster(lost_nodes)
        time.sleep(3)
        cluster.query_json("cluster", "replace-shards", 1, "--accept-data-loss")
        assert cluster.wait_until_healthy(60)
    run_and_print(cluster, "list", "--tree", root)
    result = run_and_print(cluster, "terminate", root, "--tree")
    descendant_count = len(cluster.query_json("list")) - 1
    return descendant_count, f"exit_code={result.exit_code} live descendant_count={descendant_count}: {result.stderr}"


run_reproduction(reproduce)
