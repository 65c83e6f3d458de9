# test: pass
"""`terminate --tree` must end every component that the tree spawned, also through a redelivered dead letter.

A worker sends a spawn to a promise of the `Spawner` and is terminated, so the spawn becomes its dead letter. Its
parent, in another shard, redelivers the letter. With --control the promise resolves while the worker runs.
"""

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until

SPAWNER = {"$ref": "spawner"}


def reproduce() -> tuple[bool, str]:
    module_path, cluster = build_module("tree_member"), Cluster(1, shard_count=2, replica_count=1)
    cluster.deploy_component("hub", module_path, 1)
    module = cluster.query_json("list")[0]["module"]
    cluster.call_method("hub", "spawn_child", spawner=SPAWNER, module=module, shard=1)
    (parent,) = (entry["component"] for entry in cluster.query_json("list") if entry["parent"])
    cluster.call_method(parent, "spawn_child", spawner=SPAWNER, module=module, shard=2)
    (worker,) = (entry["component"] for entry in cluster.query_json("list") if entry["parent"] == parent)
    cluster.call_method(parent, "order_spawn", module=module)
    if not IS_CONTROL:
        cluster.call_method(parent, "terminate_child")
    cluster.call_method(parent, "resolve_spawner", spawner=SPAWNER)
    if not IS_CONTROL:
        assert wait_until(lambda: cluster.query_json("dead-letters", worker), 30)
        redelivery = cluster.run_command("call", parent, "redeliver_letter", '{"sequence": 1}')
        if redelivery.exit_code != 0:
            assert "outside its tree" in redelivery.stderr, redelivery
            return False, "the redelivery was refused"
    assert wait_until(lambda: len(cluster.query_json("list", "--all")) == 4, 30)
    cluster.query_json("terminate", "hub", "--tree")
    survivors = [(entry["component"], entry["parent"]) for entry in cluster.query_json("list")]
    return bool(survivors), f"after terminate --tree, the running components and their parents are {survivors}"


run_reproduction(reproduce)
