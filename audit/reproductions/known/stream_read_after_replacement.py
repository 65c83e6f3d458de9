# test: pass
"""After `replace-shards`, a read from the oldest event with `--allow-rewind` must return every remaining event."""

import json
import time

from support import COUNTER_V1, Cluster, build_module, refer_to, run_reproduction

from audit.cluster import SMALL_CONTROL_GROUP

MODULE = COUNTER_V1.with_name("event_source.wasm")


def reproduce():
    cluster = Cluster(6, node_flags=SMALL_CONTROL_GROUP, shard_count=2)
    control, *shards = cluster.list_shards()
    lost = next(shard for shard in shards if not set(shard["replicas"]) & set(control["replicas"]))
    intact, survivor = next(shard for shard in shards if shard != lost), lost["replicas"][-1]

    def append_events(name, shard, count):
        component = cluster.deploy_component(name, MODULE, shard["shard"])["component"]
        cluster.call_method(name, "append_events", count=count)
        return [(component, number) for number in range(count)]

    def read_events(*flags):
        result = cluster.run_command("stream", "read", "numbers", "--json", *flags)
        print(flags, result.exit_code, result.stderr)
        pages = [json.loads(line) for line in result.stdout.splitlines()] if result.exit_code == 0 else []
        events = [(event["component"], event["body"]["number"]) for page in pages for event in page["events"]]
        return sorted(events), pages[-1]["cursor"] if pages else None

    old_events = append_events("intact", intact, 2) + append_events("lost", lost, 3)
    _, old_cursor = read_events()
    for name, shard in (("payer", intact), ("payee", lost)):
        cluster.deploy_component(name, build_module("party"), shard["shard"])
    # The copy lacks a payment that the intact shard has seen delivered, so its shard must be replaced.
    copy = cluster.copy_disk(survivor)
    cluster.call_method("payer", "send_payment", escrow=refer_to("payee"), backlog_count=0)
    time.sleep(2)
    for node in lost["replicas"]:
        cluster.stop_node(node)
    cluster.restore_disk(survivor, copy)
    cluster.start_node(survivor)
    time.sleep(3)
    cluster.recover_cluster(lost["replicas"][:-1])
    time.sleep(3)
    cluster.query_json("cluster", "replace-shards", lost["shard"], "--accept-data-loss")
    new_events = append_events("new", lost, 4)

    all_events, new_cursor = read_events("--allow-rewind")
    later_events, _ = read_events("--cursor", old_cursor, "--allow-rewind")
    is_complete = all_events == sorted(old_events + new_events) and later_events == new_events
    can_continue = is_complete and read_events("--cursor", new_cursor)[1] is not None
    return not can_continue, f"{all_events=} {later_events=}"


run_reproduction(reproduce)
