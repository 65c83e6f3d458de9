# test: fail
# known issue: Hangs and crashes
# trigger: A moved sender's home is unavailable
# effect: It has no credit or disk limit, and can fill its receiver's disk.
# avoid: Run `vatwork cluster placement off`, and do not move it.
"""A moved producer must stay within its credit of 1 MiB at a suspended consumer, also while its home is unavailable.

The producer sends up to 4 MiB/s. With `--small-disks`, which needs root, each node has 256 MiB, and the consumer's node
must keep running. The control has the same outage, and a producer that was deployed in the host. With `--no-outage` the
producer has moved and its home serves. With `--automatic`, automatic placement moves it toward another peer.
"""

import shutil
import sys
import time

from support import (
    IS_CONTROL,
    build_module,
    get_host,
    refer_to,
    run_reproduction,
    start_separate_shards,
    use_loop_disks,
    wait_until,
)

HAS_SMALL_DISKS = "--small-disks" in sys.argv
MESSAGE_BYTES, MESSAGE_COUNT = 4 * 1024, 128 * 1024
DURATION_S = 150 if HAS_SMALL_DISKS else 20
# The credit and its overdraft reach 6 MiB in 20 s.
MAX_QUEUED_MIB = 24


def attract_producer(cluster, module, host):
    """Makes the producer call a component in `host` until it has moved there."""
    cluster.deploy_component("peer", module, host)
    cluster.call_method("producer", "set_peer", peer=refer_to("peer"))
    cluster.query_json("move", "producer", "--shard", get_host(cluster, "producer"), "--no-pin")
    deadline = time.monotonic() + 90
    while get_host(cluster, "producer") != host:
        assert time.monotonic() < deadline, "automatic placement did not move the producer"
        for _ in range(100):
            assert cluster.send_http(1, "/v1/components/producer/call/ping_peer")[0] == 200


def reproduce():
    module = build_module()
    cluster, home, node, (host, consumer_shard, _) = start_separate_shards()
    consumer_node = cluster.get_shard_status(consumer_shard)["leader"]
    cluster.deploy_component("consumer", module, consumer_shard)
    cluster.deploy_component("producer", module, host if IS_CONTROL else home)
    if "--automatic" in sys.argv:
        attract_producer(cluster, module, host)
    else:
        cluster.query_json("move", "producer", "--shard", host)
    cluster.call_method("producer", "set_peer", peer=refer_to("consumer"))
    producer = cluster.connect_client().open_session(shard=host).import_name("producer")
    cluster.query_json("suspend", "consumer")
    if "--no-outage" not in sys.argv:
        cluster.stop_node(node)

    producer.call("start_producing", count=MESSAGE_COUNT, byte_count=MESSAGE_BYTES)
    process, start_time = cluster.processes[consumer_node], time.monotonic()
    if wait_until(lambda: process.poll() is not None, DURATION_S):
        free_mib = shutil.disk_usage(cluster.get_node_directory(consumer_node)).free >> 20
        elapsed_s = time.monotonic() - start_time
        return True, f"after {elapsed_s:.0f} s the consumer's node exited with {process.poll()}, {free_mib=}"
    queued_count = cluster.query_json("inspect", "consumer")["summary"]["queued_event_count"]
    queued_mib = queued_count * MESSAGE_BYTES >> 20
    return queued_mib > MAX_QUEUED_MIB, f"after {DURATION_S} s the consumer has {queued_count=} {queued_mib=}"


if HAS_SMALL_DISKS:
    use_loop_disks(256)
run_reproduction(reproduce)
