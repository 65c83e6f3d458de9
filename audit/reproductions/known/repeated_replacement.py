# test: pass
# test: pass --components
"""`replace-shards` for two shards is interrupted. Repeating it must finish or be refused, and not time out.

The survivor of the first shard pauses while the command loads the second. The control does not pause it.
With `--components`, one of the runs must list a lost component of the second shard.
"""

import os
import re
import sys
import time
from pathlib import Path

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

from audit.cluster import SMALL_CONTROL_GROUP


def reproduce():
    module, cluster = build_module("party"), Cluster(9, node_flags=SMALL_CONTROL_GROUP, shard_count=3)
    shards = cluster.list_shards()
    lost = [shard for shard in shards[1:] if not set(shard["replicas"]) & set(shards[0]["replicas"])]
    intact = next(shard for shard in shards[1:] if shard not in lost)
    survivors, lost_ids = [shard["replicas"][-1] for shard in lost], [shard["shard"] for shard in lost]
    assert len(lost) == 2
    for shard in (intact, *lost):
        cluster.deploy_component(f"party{shard['shard']}", module, shard["shard"])
    sender = f"party{intact['shard']}"
    # Queued messages become dead letters, which make the second shard's load take longer.
    lost_component = cluster.deploy_component("suspended", module, lost_ids[1])["component"]
    cluster.query_json("suspend", "suspended")
    for _index in range(40):
        assert (
            cluster.send_http(1, "/v1/components/suspended/send/record_event", {"event": os.urandom(250_000).hex()})[0]
            == 200
        )
    copies = [cluster.copy_disk(node) for node in survivors]
    for shard_id in lost_ids:
        cluster.call_method(sender, "send_payment", escrow=refer_to(f"party{shard_id}"), backlog_count=0)
    time.sleep(2)
    for node in lost[0]["replicas"] + lost[1]["replicas"]:
        cluster.stop_node(node)
    for node, copy in zip(survivors, copies, strict=False):
        cluster.restore_disk(node, copy)
        cluster.start_node(node)
    time.sleep(3)
    # Each survivor stays its shard's only voter, so that its pause stops the shard.
    cluster.query_json("cluster", "set-replicas", 1, "--no-wait")
    cluster.recover_cluster(set(lost[0]["replicas"] + lost[1]["replicas"]) - set(survivors))
    time.sleep(3)
    cluster.print_status()
    command = ["cluster", "replace-shards", *lost_ids, "--accept-data-loss", "--timeout", 20]

    def measure_log_writes():
        return int(
            re.search(r"\nwrite_bytes: (\d+)", Path(f"/proc/{cluster.processes[survivors[1]].pid}/io").read_text())[1]
        )

    initial_bytes, process = measure_log_writes(), cluster.start_command(*command)
    if not IS_CONTROL:
        assert wait_until(lambda: measure_log_writes() > initial_bytes + 3_000_000, 60, 0.001)
        cluster.pause_node(survivors[0])
    print(output := process.communicate()[0])
    if IS_CONTROL:
        return process.returncode != 0 or lost_component not in output, f"exit_code={process.returncode}"
    assert process.returncode != 0, "the command finished before the pause"
    cluster.stop_node(survivors[0])
    cluster.start_node(survivors[0])
    time.sleep(5)
    # A sole voter on a copied directory does not lead by itself.
    print(cluster.run_command("cluster", "vouch", survivors[0], "--accept-data-loss"))
    time.sleep(3)
    cluster.print_status()
    print(result := cluster.run_command(*command))
    has_timeout = "did not answer" in result.stderr
    remaining = cluster.run_command(*command[:3], *command[4:]) if result.exit_code != 0 else result
    is_serving = wait_until(lambda: all(shard["health"] != "unavailable" for shard in cluster.list_shards()), 30, 1)
    cluster.print_status()
    if "--components" in sys.argv:
        output += result.stdout + remaining.stdout
        return lost_component not in output, f"{lost_component=} {output=}"
    return has_timeout or not is_serving, (
        f"the same command: {result.stderr!r}; naming only the unfinished shard: exit_code={remaining.exit_code} "
        f"{remaining.stderr!r}; is_serving={is_serving}"
    )


run_reproduction(reproduce)
