# test: pass
"""One leader's monotonic clock is 1% slow. No cut may hold a client's deposit without the withdrawal that preceded it.

With `--pause` the clock instead stops for 30 ms every 3 s. `--drift-ppm N` sets another rate. The backup's link delays
each direction by 2 to 60 ms; `--no-jitter` removes that. One client calls `withdrawals` and then `deposits`, which
are in different shards, so no cut may have more deposits than withdrawals. The control has the same link and a right clock.
"""

import asyncio
import collections
import contextlib
import functools
import json
import random
import signal
import sys
import threading
import time

from harness import (
    EVENT_SOURCE,
    IS_CONTROL,
    Cluster,
    HttpClient,
    change_clock,
    format_time,
    restore_backup,
    run_reproduction,
)

from audit.cluster import CLIENT_PORT
from audit.verdict import log_event, wait_until

DIRECT_PORT = CLIENT_PORT + 5
DELAY_RANGE_S = (0.002, 0.06)
CUT_COUNT = 20
SLOW_NODE = 2


class JitterProxy:
    """Listens on each node's advertised client address."""

    def __init__(self, hosts):
        self.has_jitter, self.loop = False, asyncio.new_event_loop()
        self.servers = [self.loop.run_until_complete(self.start_server(host)) for host in hosts]
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def start_server(self, host):
        return await asyncio.start_server(functools.partial(self.forward_connection, host), host, CLIENT_PORT)

    async def copy_bytes(self, reader, writer):
        chunks, delivery_time = collections.deque(), 0
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                delay_s = random.uniform(*DELAY_RANGE_S) if self.has_jitter else 0
                delivery_time = max(delivery_time, self.loop.time() + delay_s)
                chunks.append(data)
                self.loop.call_at(delivery_time, lambda: writer.is_closing() or writer.write(chunks.popleft()))
        self.loop.call_at(delivery_time + 0.01, writer.close)

    async def forward_connection(self, host, reader, writer):
        try:
            node_reader, node_writer = await asyncio.open_connection(host, DIRECT_PORT)
        except OSError:
            return writer.close()
        await asyncio.gather(self.copy_bytes(reader, node_writer), self.copy_bytes(node_reader, writer))


def get_clock_variables():
    if IS_CONTROL:
        return {"MONOTONIC_DRIFT_PPM": 0}
    if "--pause" in sys.argv:
        return {"MONOTONIC_PAUSE_MS": 30}
    return {"MONOTONIC_DRIFT_PPM": sys.argv[sys.argv.index("--drift-ppm") + 1] if "--drift-ppm" in sys.argv else 10_000}


def reproduce():
    cluster = Cluster(3, shard_count=3)
    for node in cluster.nodes:
        cluster.stop_node(node, signal.SIGTERM)
    proxy = JitterProxy(map(cluster.get_host, cluster.nodes))
    for node in cluster.nodes:
        cluster.inner.node_flags = ["--client-listen-address", f"{cluster.get_host(node)}:{DIRECT_PORT}"]
        with change_clock(**get_clock_variables() if node == SLOW_NODE else {}):
            cluster.start_node(node)
    assert cluster.wait_until_healthy(60)

    def get_leaders():
        return {entry["leader"]: entry["shard"] for entry in cluster.list_shards()[1:]}

    assert wait_until(lambda: set(get_leaders()) == set(cluster.nodes), 60, 0.5)
    shards_by_node = get_leaders()
    nodes_by_name = {"withdrawals": 1, "deposits": SLOW_NODE}
    for name, node in nodes_by_name.items():
        cluster.deploy_component(name, EVENT_SOURCE, shards_by_node[node])
    token = cluster.create_token("client", "--root", "withdrawals", "--root", "deposits")[0]["token"]
    clients = {name: HttpClient(cluster, node, token, DIRECT_PORT) for name, node in nodes_by_name.items()}

    directory, cut_times_us, causes = cluster.scratch_directory / "backup", set(), set()
    proxy.has_jitter = "--no-jitter" not in sys.argv
    backup = cluster.start_command("backup", directory, "--continuous", "--json")

    def read_reports():
        for report in (json.loads(line) for line in backup.stdout if line.startswith("{")):
            cut_times_us.update(filter(None, [report["unix_time_us"]]))
            causes.update(filter(None, [report["delay_cause"]]))

    threading.Thread(target=read_reports, daemon=True).start()
    transfer_count, deadline = 0, time.monotonic() + 60
    while len(cut_times_us) < CUT_COUNT and time.monotonic() < deadline:
        transfer_count += 1
        for name, client in clients.items():
            response = client.call_method(name, "append_events", count=1)
            assert response == (200, {"result": transfer_count}), response
    backup.terminate()
    backup.wait()
    cluster.destroy()
    log_event(f"transfer_count={transfer_count} cut_count={len(cut_times_us)} causes of failed attempts: {causes}")
    assert cut_times_us, f"the backup took no cut: {causes}"

    wrong_cuts = []
    for time_us in sorted(cut_times_us):
        flags = ("--at", format_time(time_us + 1000))
        restored = restore_backup(directory, *flags)
        counts = {name: restored.call_method(name, "append_events", count=0) for name in nodes_by_name}
        recount_exit_code = restored.run_command("recount", directory, *flags).exit_code
        restored.destroy()
        log_event(f"cut={format_time(time_us)} {counts} recount_exit_code={recount_exit_code}")
        if counts["withdrawals"] - counts["deposits"] not in (0, 1):
            wrong_cuts.append(counts)
    return (
        wrong_cuts,
        f"{len(wrong_cuts)} of {len(cut_times_us)} restored cuts have an effect without its cause: {wrong_cuts[:3]}",
    )


run_reproduction(reproduce)
