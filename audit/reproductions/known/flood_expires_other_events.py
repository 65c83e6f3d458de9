# test: fail
# known issue: Lost data and wrong answers
# trigger: A component floods a stream past `stream_retention_mib`
# effect: Other components' events in that stream and shard expire, even unread.
# avoid: Give untrusted components other shards.
"""One component's flood must not expire another's unread event. The control floods from another shard."""

import json

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

MODULE = COUNTER_V1.with_name("event_source.wasm")


def reproduce():
    cluster = Cluster(1, node_flags=["--stream-retention-mib", "1"], shard_count=2)
    victim = cluster.deploy_component("victim", MODULE)["component"]
    cluster.deploy_component("flooder", MODULE, 2 if IS_CONTROL else 1)
    cluster.call_method("victim", "append_events", count=1)
    for _ in range(4):
        cluster.call_method("flooder", "append_events", count=20, text="x" * 50_000)

    def list_event_components():
        output = cluster.run_command("stream", "read", "numbers", "--json", "--skip-expired").stdout
        return [event["component"] for line in output.splitlines() for event in json.loads(line)["events"]]

    assert wait_until(lambda: 0 < len(list_event_components()) < 40, 60), "no event has expired"
    components = list_event_components()
    return victim not in components, f"{victim=} {components=}"


run_reproduction(reproduce)
