# test: fail
# known issue: Lost data and wrong answers
# trigger: A shard is added, or a backup is restored twice, while a reader has a cached map
# effect: A final page lacks the new shard's events, and `end` yields old ones.
# avoid: Restart the readers afterwards.
"""A running Rust client ignores the topology of a second cluster that is restored from one backup.

A `stream read --follow` process outlives two restores with `--keep-tokens`, each on a successor at the same addresses.
It is paused during each, which stands for moving the host names last. The second cluster has one more shard,
and the consumer must get its events. `--control` omits the first restore.
"""

import json
import signal
import subprocess
import time

from harness import COMPONENTS, IS_CONTROL, Cluster, log_event, run_reproduction, support, wait_until

MODULE = COMPONENTS / "event_source.wasm"
TIMEOUT_S = 40


def replace_cluster(cluster, archive, name):
    cluster.stop_nodes()
    predecessor, cluster.directory = cluster.directory, cluster.root / name
    ports = ("--client-port", support.CLIENT_PORT, "--peer-port", support.PEER_PORT)
    hosts = [f"{cluster.subnet}.{index}" for index in (1, 2, 3)]
    init_flags = ("--successor-of", predecessor, "--output-dir", cluster.directory, "--shards", 3)
    cluster.query_json("cluster", "init", *init_flags, *ports, *hosts)
    cluster.config_path = cluster.directory / "client.toml"
    cluster.nodes = sorted(int(path.name[5:]) for path in cluster.directory.glob("node-*"))
    cluster.start_nodes()
    cluster.query_json("restore", archive, "--keep-tokens")


def check_consumer():
    cluster = Cluster()
    archive, output_path = cluster.root / "archive", cluster.root / "pages"
    cluster.query_json("deploy", "source", MODULE, "--shard", 1)
    cluster.call_method("source", "append_events", count=1, text="original")
    cluster.query_json("backup", archive)
    command = [cluster.binary, "stream", "read", "numbers", "--follow", "--json", "--config", cluster.config_path]
    with output_path.open("wb") as output:
        consumer = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    support._processes.append(consumer)

    def list_texts():
        lines = [line for line in output_path.read_text().splitlines() if line.endswith("}")]
        return [event["body"]["text"] for line in lines for event in json.loads(line)["events"]]

    assert wait_until(list_texts, 20)
    for name in ["second"] if IS_CONTROL else ["first", "second"]:
        consumer.send_signal(signal.SIGSTOP)
        replace_cluster(cluster, archive, name)
        if name == "first":
            # Each of these raises the version of the cluster map.
            for index in range(10):
                cluster.query_json("token", "create", f"viewer-{index}", "--viewer")
        consumer.send_signal(signal.SIGCONT)
        time.sleep(5)
    cluster.query_json("cluster", "add-shard")
    cluster.query_json("deploy", "later", MODULE, "--shard", 4)
    cluster.call_method("later", "append_events", count=1, text="shard 4")
    cluster.call_method("source", "append_events", count=1, text="shard 1")
    wait_until(lambda: len(list_texts()) == 3, TIMEOUT_S)
    log_event(output_path.read_text()[-300:])
    assert consumer.poll() is None and "shard 1" in list_texts()
    return "shard 4" in list_texts(), f"after {TIMEOUT_S} s at most, the consumer has events={list_texts()}"


run_reproduction(check_consumer)
