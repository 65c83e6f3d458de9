# test: fail
# known issue: Hangs and crashes
# trigger: Any shard is unavailable, even an empty one
# effect: The continuous backup stops, and with it every `only_backed_up` consumer.
# avoid: Repair the shard.
"""An empty shard is unavailable for 30 s, while another shard acknowledges calls.

Their events must be released to `only_backed_up` consumers, and be in the newest cut. The control stops no node.
"""

import time

from harness import EVENT_SOURCE, IS_CONTROL, Cluster, HttpClient, restore_backup, run_reproduction

from audit.verdict import wait_until

OUTAGE_S = 30


def reproduce():
    cluster = Cluster(3, shard_count=3, replica_count=1)
    leaders = {entry["shard"]: entry["leader"] for entry in cluster.list_shards()}
    control_node = leaders.pop(0)
    stopped_node = next(node for node in leaders.values() if node != control_node)
    shard, node = next(item for item in leaders.items() if item[1] != stopped_node)
    directory = cluster.scratch_directory / "backup"
    cluster.deploy_component("source", EVENT_SOURCE, shard)
    client = HttpClient(cluster, node)
    client.call_method("source", "append_events", count=1)
    backup = cluster.start_command("backup", directory, "--continuous")
    assert wait_until(lambda: cluster.list_event_ids(node, only_backed_up=True), 30)

    if not IS_CONTROL:
        cluster.stop_node(stopped_node)
    for _ in range(OUTAGE_S):
        status, body = client.call_method("source", "append_events", count=1)
        assert status == 200, body
        time.sleep(1)
    time.sleep(6)
    released_count = len(cluster.list_event_ids(node, only_backed_up=True))
    lag_s = time.time() - cluster.get_cut_time_us(directory) / 1e6
    backup.kill()
    print(backup.communicate()[0])
    cluster.destroy()
    restored_count = restore_backup(directory).call_method("source", "append_events", count=0)
    return released_count < body["result"], (
        f"of the healthy shard's acknowledged_count={body['result']} events, released_count={released_count} and "
        f"restored_count={restored_count}; the backup's lag is {lag_s:.0f} s"
    )


run_reproduction(reproduce)
