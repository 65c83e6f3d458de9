# test: pass
"""Memory stays bounded, because queues are stored rows.

A client submits 400,000 keyed commands that stay pending (monitors), and disconnects. Each key has 1,024 bytes.
With --control the commands have the same keys but settle at once (empty releases).
"""

import time

from harness import IS_CONTROL, Cluster, Stream, build_module, exit_with_verdict
from vatwork.v1.gateway_pb2 import Request

FRAME_COUNT, FRAME_LENGTH, MAX_GROWTH_MIB = 400, 1000, 300


def run_scenario():
    module = build_module("limit_probe.rs")
    with Cluster(1, 1) as cluster:
        cluster.run_json("deploy", "probe", module, "--shard", 1)
        stream = Stream(cluster, cluster.run_command("token", "create", "client", "--root", "probe").stdout.strip())
        options = {"shard": 1, "key": "k", "idle_timeout_s": 3600, "process": 7}
        opened = stream.exchange_request(open_session=options).session_opened
        session = {"session": opened.session, "key_deadline": opened.key_deadline}
        root = stream.exchange_request(session={**session, "import_name": "probe"}).imported
        command, sizes = {"release": {}} if IS_CONTROL else {"monitor": root}, cluster.measure_rss_mib()
        for frame in range(FRAME_COUNT):
            keys = [f"{frame:04}-{index:04}".ljust(1024, "x") for index in range(FRAME_LENGTH)]
            stream.send_requests(
                [Request(session={**session, "submit": {"id": {"key": key}, **command}}) for key in keys]
            )
            for _ in keys:
                stream.responses.get(timeout=30)
            if frame % 100 == 99:
                sizes += cluster.measure_rss_mib()
        stream.close()
        time.sleep(25)
        final_mib = cluster.measure_rss_mib()[0]
        return final_mib - sizes[
            0
        ] > MAX_GROWTH_MIB, f"rss_mib={sizes} by 100,000 commands, and {final_mib} after 25 idle seconds"


exit_with_verdict(run_scenario)
