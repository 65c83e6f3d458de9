# test: fail
# known issue: Lost data and wrong answers
# trigger: A contract that follows a promise is moved, and exits after an election
# effect: Its proof can overtake the payment that it relays, so a paid trade is refunded.
# avoid: Run `vatwork cluster placement off`, and do not move it.
"""An escrow must get a result that its contract relays before the contract's proof, also after a move and a failover.

The cluster has the default 3 nodes and 6 shards. Shards with the same first leader begin with the same epoch. A node
is paused once and shards are added, so that the home has had more elections than the host. With `--rolling-restart`,
rolling restarts do that instead, by chance. Contracts are deployed in the home and moved to the host, whose leader then
changes until its epoch equals the one in the contracts' IDs. The bank pays, and then tells the contract to exit.
The control has one more change of leader, so that the epochs differ.
"""

import itertools
import signal
import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

TRADE_COUNT, MAX_ROLLING_RESTART_COUNT = 5, 20
probe_numbers = itertools.count()


def deploy_and_get_epoch(cluster, module, shard, name=None):
    report = cluster.deploy_component(name or f"probe{next(probe_numbers)}", module, shard)
    return int(report["component"].split(".")[1])


def get_leaders(cluster):
    return {shard["shard"]: shard["leader"] for shard in cluster.list_shards()[1:]}


def restart_all_nodes(cluster):
    for node in cluster.nodes:
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node)
        assert cluster.wait_until_healthy(60), f"{node=} did not recover"


def pause_leader(cluster, shard):
    node = cluster.get_shard_status(shard)["leader"]
    cluster.pause_node(node)
    assert wait_until(lambda: cluster.get_shard_status(shard)["leader"] != node, 30), f"{shard=} has no new leader"
    cluster.resume_node(node)


def find_shard_pair(cluster, module):
    """Returns a home, and a host whose epoch is slightly lower."""
    leaders, restarts_nodes = get_leaders(cluster), "--rolling-restart" in sys.argv
    for _ in range(MAX_ROLLING_RESTART_COUNT if restarts_nodes else 1):
        restart_all_nodes(cluster) if restarts_nodes else pause_leader(cluster, 1)
        assert wait_until(lambda: get_leaders(cluster) == leaders, 150, 1), "the preferred leaders did not return"
        if not restarts_nodes:
            cluster.query_json("cluster", "add-shard", "--count", len(cluster.nodes))
        epochs = {shard: deploy_and_get_epoch(cluster, module, shard) for shard in get_leaders(cluster)}
        print(f"{epochs=}")
        for home, host in itertools.permutations(epochs, 2):
            if 0 < epochs[home] - epochs[host] <= 4:
                return home, host
    raise RuntimeError("all shards with a common first epoch have had the same number of elections")


def change_leader(cluster, shard, preferred_leader):
    """Stops the preferred leader of `shard`, or starts it again."""
    previous_leader = cluster.get_shard_status(shard)["leader"]
    if cluster.is_running(preferred_leader):
        cluster.stop_node(preferred_leader, signal.SIGTERM)
    else:
        cluster.start_node(preferred_leader)
    assert wait_until(lambda: cluster.get_shard_status(shard)["leader"] != previous_leader, 150, 0.5)


def reproduce():
    module, cluster = build_module("relaying_contract"), Cluster(3, shard_count=None)
    home, host = find_shard_pair(cluster, module)
    call, trades, leaders = cluster.call_method, range(TRADE_COUNT), get_leaders(cluster)
    bank_shard = next(shard for shard in leaders if shard not in (home, host))
    for trade in trades:
        cluster.deploy_component(f"bank{trade}", module, bank_shard)
        cluster.deploy_component(f"escrow{trade}", module, host)
        contract_epoch = deploy_and_get_epoch(cluster, module, home, f"contract{trade}")
        call(f"escrow{trade}", "start_trade", contract=refer_to(f"contract{trade}"), bank=refer_to(f"bank{trade}"))
        assert wait_until(lambda: call(f"bank{trade}", "get_events"), 10), "the bank did not get the request"
        cluster.query_json("move", f"contract{trade}", "--shard", host, "--max-pause", "5s")
    while (host_epoch := deploy_and_get_epoch(cluster, module, host)) < contract_epoch + IS_CONTROL:
        change_leader(cluster, host, leaders[host])
    assert (host_epoch == contract_epoch) != IS_CONTROL, f"an unplanned election: {contract_epoch=} {host_epoch=}"

    histories = []
    for trade in trades:
        call(f"bank{trade}", "pay_and_close", contract=refer_to(f"contract{trade}"))
        assert wait_until(lambda: len(call(f"escrow{trade}", "get_events")) == 2, 20), "the escrow lacks an event"
        histories.append(call(f"escrow{trade}", "get_events"))
    violations = [events for events in histories if events != ["payment", "proof"]]
    summary = f"{len(violations)} of {TRADE_COUNT} escrows got the proof before the payment {violations[:1]}"
    return bool(violations), f"{summary}; {home=} {host=} {contract_epoch=} {host_epoch=}"


run_reproduction(reproduce)
