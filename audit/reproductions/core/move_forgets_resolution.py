# test: fail
# test: fail --automatic
# test: fail --exit
# known issue: Lost data and wrong answers
# trigger: A component that has handled a promise's resolution is moved
# effect: The promise is unresolved again. Later messages overtake those sent through it, an exit traps, and a
#   deadline can pass a confirmed payment.
# avoid: Run `vatwork cluster placement off`, and do not move it.
# test: fail --own
# known issue: Lost data and wrong answers
# trigger: A component sends to its own promise, is moved, and resolves it
# effect: Its later messages overtake the queued ones.
# avoid: Run `vatwork cluster placement off`, and do not move it.
"""A move must not turn a promise whose resolution the component has handled into an unresolved one.

The payer sends `deposit` through its resolved promise, and then `withdraw` to the same bank. They must arrive in that
order. With `--exit`, it sends `deposit` and exits in one delivery, which must not trap. With `--own`, it sends
`deposit` to its own promise before the move, and afterwards resolves that and sends `withdraw`. With `--automatic`,
automatic placement moves the payer instead of `vatwork move`. The control does not move the payer.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def generate_traffic(cluster, duration_s):
    """Makes the payer call the bank until the payer has left shard 1, or for `duration_s`."""
    path, deadline = "/v1/components/payer/call/ping_bank", time.monotonic() + duration_s
    while time.monotonic() < deadline and get_host(cluster, "payer") == 1:
        for _ in range(100):
            assert cluster.send_http(1, path)[0] == 200


def get_host(cluster, name):
    component = cluster.query_json("inspect", name)
    summary = component.get("summary", component)
    return summary.get("host") or int(summary["component"][1:].split(".")[0])


def reproduce():
    module, cluster = build_module("stored_promise"), Cluster(3, shard_count=3)
    call = cluster.call_method
    cluster.deploy_component("bank", module, 2)
    cluster.deploy_component("payer", module, 1)
    call("payer", "connect_bank", bank=refer_to("bank"))
    assert wait_until(lambda: call("payer", "get_events") == ["resolved=true"], 10), "the promise did not resolve"
    if "--own" in sys.argv:
        call("payer", "queue_deposit")
    if "--automatic" in sys.argv:
        if not IS_CONTROL:
            cluster.query_json("move", "payer", "--shard", 1, "--no-pin")
        generate_traffic(cluster, 15 if IS_CONTROL else 90)
    elif not IS_CONTROL:
        cluster.query_json("move", "payer", "--shard", 3)
    assert (get_host(cluster, "payer") == 1) == IS_CONTROL, "the payer is in an unexpected shard"
    time.sleep(3)

    if "--exit" in sys.argv:
        result = cluster.run_command("call", "payer", "deposit_and_exit")
        wait_until(lambda: call("bank", "get_events"), 3)
        events = call("bank", "get_events")
        return events != ["deposit"], f"{events=} exit_code={result.exit_code} {result.stderr}"
    if "--own" in sys.argv:
        call("payer", "choose_bank")
    else:
        call("payer", "send_pair", id=1)
    assert wait_until(lambda: len(call("bank", "get_events")) == 2, 10), "the bank did not get both messages"
    events = call("bank", "get_events")
    return events != ["deposit 1", "withdraw 1"], f"sent deposit, then withdraw; received {events=}"


run_reproduction(reproduce)
