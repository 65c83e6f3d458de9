# test: pass
# test: pass --long-chain
"""A contract's proof must follow its result, also if both reach the escrow through followers.

There is no fault. A contract has answered a hub with a settled promise of a seller's proof, and has exited. In one
delivery the escrow watches that answer, and asks a relay for the contract's proof. The control asks without the relay.
With `--long-chain`, the promise passes 16 other followers before the contract, which exceeds what an origin
lists for a result without a proof.
"""

import itertools
import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

FOLLOWER_COUNT = 16 if "--long-chain" in sys.argv else 0


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("relayed_report"), Cluster(3, shard_count=2)
    for name, shard in {
        "hub": 1,
        "seller": 1,
        "registry": 1,
        "contract": 2,
        "notifier": 2,
        "relay": 2,
        "escrow": 2,
    }.items():
        cluster.deploy_component(name, module, shard)
    contract, notifier = refer_to("contract"), refer_to("notifier")
    followers = [f"follower-{index}" for index in range(FOLLOWER_COUNT)]
    for name in followers:
        cluster.deploy_component(name, module, 1)
    chain = [*followers, "contract"]
    cluster.call_method(chain[0], "prepare_report", notifier=refer_to("registry"), seller=refer_to("seller"))
    for source, name in itertools.pairwise(chain):
        cluster.call_method(name, "copy_report", source=refer_to(source))
    cluster.call_method("seller", "exit_component")
    time.sleep(1)
    # Returns once the contract's promise is settled.
    cluster.call_method("contract", "get_report")
    cluster.call_method("hub", "request_report", contract=contract, escrow=refer_to("escrow"))
    time.sleep(1)
    cluster.call_method("contract", "exit_component")
    time.sleep(2)
    relay = None if IS_CONTROL else refer_to("relay")
    cluster.call_method("escrow", "watch_report", contract=contract, notifier=notifier, relay=relay)
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == 2, 120)
    events = cluster.call_method("escrow", "get_events")
    return events != ["result", "proof"], f"{events=}"


run_reproduction(reproduce)
