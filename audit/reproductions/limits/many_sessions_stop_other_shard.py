# test: fail requires=root
# known issue: Hangs and crashes
# trigger: Many sessions of one client leave dead letters in another shard
# effect: The [quota applies to each session](journal/bugs/other-shard-fills-disks.md), so the shard falls to half its reserve and refuses every client.
# avoid: Revoke the token, and discard the dead letters.
"""One client's dead letters must stop at its quota, before their shard refuses other clients.

Each of two shards has its own node, whose reserve is 512 MiB. Sessions of shard 2 send one-way messages of 500 KB to a
component of shard 1 that lacks their method, each until it is refused. The control has one session.
"""

import contextlib
import os

from support import IS_CONTROL, Cluster, build_module, enter_mount_namespace, log_event, run_reproduction
from vatwork import Client, errors

FREE_MIB, MESSAGE_BYTES, MAX_MESSAGE_COUNT, SESSION_COUNT = 600, 500_000, 1000, 1 if IS_CONTROL else 12


def reproduce():
    module, cluster = build_module("bulk_store"), Cluster(2, disk_mib=2048, shard_count=2, replica_count=1)
    target_node, other_node = (cluster.get_shard_status(shard)["leader"] for shard in (1, 2))
    assert target_node != other_node
    for name in "target", "bystander":
        cluster.deploy_component(name, module, 1)
    config_path = cluster.scratch_directory / "sender.toml"
    cluster.query_json("token", "create", "sender", "--root", "target", "--write-config", config_path)
    client = Client(config_path, timeout_s=5)
    targets = [client.open_session(shard=2).import_name("target") for _ in range(SESSION_COUNT)]
    cluster.fill_disk(target_node, FREE_MIB)

    sent_bytes = 0
    for session_count, target in enumerate(targets, 1):
        with contextlib.suppress(errors.VatworkError):
            for _ in range(MAX_MESSAGE_COUNT):
                target.send("removed_method", payload=os.urandom(MESSAGE_BYTES))
                sent_bytes += MESSAGE_BYTES
        call = cluster.run_command("call", "bystander", "increment_counter", "--timeout", 10)
        description = f"{session_count=} sent_mib={sent_bytes >> 20} free_mib={cluster.list_free_mib()}"
        log_event(description)
        if call.exit_code:
            return True, f"{description}; a bystander's call failed: {call.stderr:.200}"
    return False, description


enter_mount_namespace()
run_reproduction(reproduce)
