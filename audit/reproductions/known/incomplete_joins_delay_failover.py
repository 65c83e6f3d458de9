# test: manual
"""A shard must serve again within about a second of its leader's exit, however many incomplete joins it has.

A component has many joins of two shared promises. The first settles, and the leader is killed. The control waits 35 s
before that.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction

JOIN_COUNT = next((int(flag[8:]) for flag in sys.argv if flag.startswith("--joins=")), 400_000)
CONTEXT_BYTES = next((int(flag[8:]) for flag in sys.argv if flag.startswith("--bytes=")), 100)
BATCH_LENGTH = 1000
MAX_OUTAGE_S = 2


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("bulk_joiner"), Cluster(shard_count=1)
    for name in ("hub", "bystander"):
        cluster.deploy_component(name, module)
    leader = cluster.get_shard_status(1)["leader"]
    session = cluster.connect_client(leader % 3 + 1).open_session(shard=1)
    hub, bystander = map(session.import_name, ("hub", "bystander"))
    hub.call("create_promises")
    for _batch in range(JOIN_COUNT // BATCH_LENGTH):
        hub.call("add_joins", join_count=BATCH_LENGTH, context_bytes=CONTEXT_BYTES)
    hub.call("resolve_next")
    time.sleep(35 if IS_CONTROL else 6)
    cluster.stop_node(cluster.get_shard_status(1)["leader"])
    start_s = time.monotonic()
    bystander.call("get_join_count")
    outage_s = time.monotonic() - start_s
    return outage_s > MAX_OUTAGE_S, f"{outage_s=:.1f} rss_mib={cluster.measure_rss_mib()}"


run_reproduction(reproduce)
