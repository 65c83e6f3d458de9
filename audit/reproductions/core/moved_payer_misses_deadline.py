# test: fail
# known issue: Lost data and wrong answers
# trigger: A component that has handled a promise's resolution is moved
# effect: The promise is unresolved again. Later messages overtake those sent through it, an exit traps, and a
#   deadline can pass a confirmed payment.
# avoid: Run `vatwork cluster placement off`, and do not move it.
"""A deadline must follow a confirmed payment that went through a resolved promise, also after the payer has moved.

The payer has handled the resolution of its account's promise in shard 1, and has moved to shard 3. The leader of shard 1
is paused, the payer confirms its deposit, and the bank's deadline passes before shard 1 has another leader.
The control has the same pause, and a payer that was deployed in shard 3.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

DEADLINE_MS = 150


def reproduce():
    module, cluster = build_module("stored_promise"), Cluster(3, shard_count=3)
    call, leaders = cluster.call_method, [shard["leader"] for shard in cluster.list_shards()]
    assert len(set(leaders[1:])) == 3, f"two shards have one leader: {leaders=}"
    cluster.deploy_component("bank", module, 2)
    # Shard 3 gets its first reference to the bank from the bank's home, and not from shard 1.
    cluster.deploy_component("neighbour", module, 3)
    call("neighbour", "connect_bank", bank=refer_to("bank"))
    cluster.deploy_component("payer", module, 3 if IS_CONTROL else 1)
    call("payer", "connect_bank", bank=refer_to("bank"))
    assert wait_until(lambda: call("payer", "get_events") == ["resolved=true"], 10), "the promise did not resolve"
    cluster.query_json("move", "payer", "--shard", 3)
    bank = cluster.connect_client(leaders[2]).open_session(shard=2).import_name("bank")
    payer = cluster.connect_client(leaders[3]).open_session(shard=3).import_name("payer")
    time.sleep(2)

    cluster.pause_node(leaders[1])
    payer.call("send_deposit")
    bank.call("set_deadline", delay_ms=DEADLINE_MS)
    assert wait_until(lambda: len(bank.call("get_events")) == 2, 20), "the bank lacks an event"
    events = bank.call("get_events")
    return events != ["deposit", "timeout"], f"the deposit was confirmed before the timer was set; {events=}"


run_reproduction(reproduce)
