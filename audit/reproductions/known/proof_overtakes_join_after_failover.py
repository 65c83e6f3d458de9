# test: manual
"""A proof must follow a join that has its contract's result, also if that result arrives just after a leader change.

While the hub's shard is cut off, an escrow joins a contract's result and is sent the contract's proof. An unrelated
component watches many promises of the hub. The partition ends as the escrow's leader is killed.
The join's other member settles at most 7 s later. The control keeps the leader.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until
from vatwork.errors import OverloadedError

BATCH_COUNT = next((int(flag[10:]) for flag in sys.argv if flag.startswith("--batches=")), 400)
BATCH_LENGTH = 500


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("late_joiner"), Cluster(6, shard_count=2, has_proxy=True)
    for name, shard in {"escrow": 1, "contract": 1, "notifier": 1, "reader": 1, "hub": 2}.items():
        cluster.deploy_component(name, module, shard)
    _, escrow_shard, hub_shard = cluster.list_shards()
    assert set(escrow_shard["replicas"]).isdisjoint(hub_shard["replicas"])
    follower = next(node for node in escrow_shard["replicas"] if node != escrow_shard["leader"])
    session = cluster.connect_client(follower).open_session(shard=1)
    escrow, contract, notifier, hub = map(session.import_name, ("escrow", "contract", "notifier", "hub"))
    reader = session.import_name("reader")
    escrow.call("create_signals")
    reader.call("create_signals")
    for _batch in range(BATCH_COUNT):
        hub.call("share_quotes", reader=reader, quote_count=BATCH_LENGTH)
    hub.call("share_result", escrow=escrow, contract=contract)
    notifier.call("report_exit", contract=contract, receiver=notifier)
    assert wait_until(lambda: notifier.call("get_events"), 30)

    cluster.partition_nodes(hub_shard["replicas"])
    time.sleep(0.2)
    escrow.call("join_result")
    escrow.call("resolve_last_signal")
    reader.call("resolve_last_signal")

    def has_all_watches() -> bool:
        try:
            return reader.call("get_batch_count") == BATCH_COUNT
        except OverloadedError:
            return False

    assert wait_until(has_all_watches, 60)
    notifier.call("report_exit", contract=contract, receiver=escrow)
    time.sleep(0.5)
    assert not escrow.call("get_events")
    if not IS_CONTROL:
        cluster.pause_node(escrow_shard["leader"])
    start_s = time.monotonic()
    cluster.block_directions([])
    if not IS_CONTROL:
        time.sleep(0.3)
        cluster.stop_node(escrow_shard["leader"])
    wait_until(lambda: escrow.call("get_events"), 7)
    escrow.call("resolve_last_signal")
    waited_s = time.monotonic() - start_s
    assert waited_s < 10, f"the join's other member settled too late: {waited_s=:.1f}"
    assert wait_until(lambda: len(escrow.call("get_events")) == 2, 60)
    events = escrow.call("get_events")
    return events != ["result", "proof"], f"{events=} {waited_s=:.1f}"


run_reproduction(reproduce)
