# test: pass
"""A node is paused while a shard is added and gets events. It then serves stream reads over HTTP.

A page without `has_more` or unavailable partitions must hold those events, and a cursor from `start: end` must not yield
them. The control pauses no node.
"""

import http.client
import json
import os
import signal
import ssl
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(os.environ["VATWORK_CHECKOUT"]) / "audit/reproductions/operator"))
from support import CLIENT_PORT, IS_CONTROL, Cluster, run_reproduction

MODULE = Path(os.environ["VATWORK_COMPONENTS"]) / "event_source.wasm"
PATH = "/v1/streams/numbers/read"
EVENT_COUNT = 10
ROUND_COUNT = 2


def reproduce():
    cluster = Cluster(4, 2, node_flags=["--extra-control-voters", "false"])
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    headers = {"Authorization": f"Bearer {cluster.token}"}
    violations, total_count = [], 0
    for round_index in range(ROUND_COUNT):
        control_leader = cluster.get_status()["shards"][0]["leader"]
        node = max(node for node in cluster.nodes if node != control_leader)
        connections = [
            http.client.HTTPSConnection(f"{cluster.subnet}.{node}", CLIENT_PORT, context=context, timeout=30)
            for _ in range(3)
        ]
        for connection in connections:
            connection.request("POST", PATH, "{}", headers)
            connection.getresponse().read()
        paused_nodes = [] if IS_CONTROL else [node]
        cluster.signal_nodes(paused_nodes, signal.SIGSTOP)
        start_s = time.monotonic()
        [shard] = cluster.query_json("cluster", "add-shard")["shards"]
        cluster.query_json("deploy", f"source{round_index}", MODULE, "--shard", shard)
        total_count += cluster.call_method(f"source{round_index}", "append_events", count=EVENT_COUNT)
        cursor = cluster.send_http(PATH, {}, node=control_leader)[1]["cursor"]
        for connection, body in zip(
            connections, ({"start": "oldest"}, {"start": "end"}, {"cursor": cursor}), strict=False
        ):
            connection.request("POST", PATH, json.dumps(body), headers)
        cluster.signal_nodes(paused_nodes, signal.SIGCONT)
        pause_s = time.monotonic() - start_s
        oldest_page, end_page, next_page = (json.loads(connection.getresponse().read()) for connection in connections)
        cluster.wait_until_healthy()
        print(f"shard={shard} node={node} pause_s={pause_s:.1f}")
        is_end = "events" in oldest_page and not oldest_page["has_more"] and not oldest_page["unavailable_partitions"]
        if is_end and len(oldest_page["events"]) != total_count:
            violations.append(f"a page at the end has {len(oldest_page['events'])} of event_count={total_count}")
        if "cursor" in end_page:
            events = end_page["events"] + cluster.send_http(PATH, {"cursor": end_page["cursor"]})[1]["events"]
            violations += [f"start=end yields {len(events)} earlier events"] if events else []
        if next_page.get("events") or next_page.get("error", {}).get("kind") == "cursor_invalidated":
            violations.append(f"another node's cursor gets {str(next_page)[:200]}")
    return not violations, "; ".join(violations) or f"no violation in round_count={ROUND_COUNT}"


run_reproduction(reproduce)
