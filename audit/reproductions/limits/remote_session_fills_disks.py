# test: fail requires=root
# known issue: Hangs and crashes
# trigger: A remote session's dead letters, a moved component's events or an accepted move exceed a shard's free space
# effect: A majority of its nodes exit, and again at each start.
# avoid: Act on the alert for disk space.
"""A client's messages must be refused before they fill the disks of their target's shard.

Six nodes have 16 GiB each, and the two shards share none. A file that stands for other data leaves the nodes of shard 1
1,100 MiB, which is more than their reserve. A session of shard 2 sends one-way messages of 500 KB to a component of
shard 1 that lacks their method, so each becomes a dead letter. In the control the session is in shard 1.
"""

import os
import time

from support import IS_CONTROL, Cluster, build_module, enter_mount_namespace, get_option, log_event, run_reproduction
from vatwork import Client, errors

FREE_MIB, MESSAGE_BYTES, MAX_MESSAGE_COUNT = get_option("free-mib", 1100), 500_000, 3000


def reproduce():
    module, cluster = build_module("bulk_store"), Cluster(6, disk_mib=16384, shard_count=2)
    target_nodes, other_nodes = (set(cluster.get_shard_status(shard)["replicas"]) for shard in (1, 2))
    assert not target_nodes & other_nodes, f"{target_nodes=} {other_nodes=}"
    for name in "target", "bystander":
        cluster.deploy_component(name, module, 1)
    config_path = cluster.scratch_directory / "sender.toml"
    cluster.query_json("token", "create", "sender", "--root", "target", "--write-config", config_path)
    client = Client(config_path, timeout_s=15)
    target = client.open_session(shard=1 if IS_CONTROL else 2).import_name("target")
    for node in target_nodes:
        with (cluster.get_node_directory(node) / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, (cluster.list_free_mib()[node - 1] - FREE_MIB) << 20)

    for message_count in range(MAX_MESSAGE_COUNT):
        try:
            target.send("removed_method", payload=os.urandom(MESSAGE_BYTES))
        except errors.VatworkError as error:
            log_event(f"{error!r:.300}")
            break
        if message_count % 400 == 0:
            log_event(f"{message_count=} free_mib={cluster.list_free_mib()}")
    description = f"{message_count=} exit_codes={(exit_codes := cluster.list_exit_codes())}"
    for node in exit_codes:
        cluster.start_node(node)
    time.sleep(10 if exit_codes else 0)
    call = cluster.run_command("call", "bystander", "increment_counter", "--timeout", 5)
    description += f"; after a restart {cluster.list_exit_codes()}" if exit_codes else ""
    return exit_codes, f"{description}; a bystander's exit_code={call.exit_code} free_mib={cluster.list_free_mib()}"


enter_mount_namespace()
run_reproduction(reproduce)
