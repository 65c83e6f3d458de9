# test: manual
"""A trap suspends a component. Its events must run once and in order after a corrective upgrade.

Meanwhile timers become due, a monitored peer exits, upgrades fail, and the shard's leader is killed.
The control kills no node.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

KINDS = ("message", "timer", "proof")


def reproduce():
    defective, corrected = build_module("forger", "key"), build_module("forger", "v2")
    cluster, failures = Cluster(3, shard_count=2), []
    cases = {f"{kind}_{mode}": (kind, mode) for kind in KINDS for mode in ("plain", "requested")}

    def send_message(name, event_id):
        cluster.query_json("call", name, "record_message", f'{{"id": {event_id}}}', "--one-way")

    def is_suspended(name):
        return "suspended" in cluster.run_command("inspect", name).stdout.lower()

    cluster.deploy_component("observer", corrected, 2)
    for name, (kind, _) in cases.items():
        cluster.deploy_component(name, defective)
        cluster.deploy_component(f"{name}_peer", corrected, 2)
        cluster.call_method("observer", "start_monitor", id=1, peer=refer_to(name))
        cluster.call_method(name, "start_monitor", id=3, peer=refer_to(f"{name}_peer"))
        cluster.call_method(name, "start_timer", id=4, delay_ms=8000)
        if kind == "message":
            send_message(name, 0)
        elif kind == "timer":
            cluster.call_method(name, "start_timer", id=0, delay_ms=1)
        else:
            cluster.deploy_component(f"{name}_trigger", corrected, 2)
            cluster.call_method(name, "start_monitor", id=0, peer=refer_to(f"{name}_trigger"))
            cluster.call_method(f"{name}_trigger", "send_and_exit", id=1, peer=refer_to(f"{name}_peer"))
        assert wait_until(lambda: is_suspended(name), 5), f"{name} is not suspended"
        send_message(name, 1)
        cluster.call_method(f"{name}_peer", "send_and_exit", id=2, peer=refer_to(name))
    time.sleep(8)
    for name, (_, mode) in cases.items():
        cluster.query_json("resume", name)
        cluster.query_json("upgrade", name, defective)
        cluster.query_json("upgrade", name, corrected, "--dry-run")
        print(cluster.run_command("upgrade", name, corrected, '{"fails": true}'))
        print(cluster.run_command("migrate", name, "--timeout", 3))
        if not wait_until(lambda: is_suspended(name), 5):
            failures.append(f"{name} runs after a failed upgrade")
        if mode == "requested":
            cluster.query_json("suspend", name)
    for node in [] if IS_CONTROL else list(cluster.nodes):
        cluster.stop_node(node)
        cluster.start_node(node)
        assert cluster.wait_until_healthy(60)
    for name, (_, mode) in cases.items():
        incarnation = cluster.query_json("upgrade", name, corrected)["incarnation"]
        if mode == "requested":
            if not is_suspended(name):
                failures.append(f"the upgrade ended the requested suspension of {name}")
            cluster.query_json("resume", name)
        wait_until(lambda: len(cluster.call_method(name, "list_events")) >= 5, 15)
        events = cluster.call_method(name, "list_events")
        print(name, events)
        ids = [event_id for _, event_id, _ in events]
        if sorted(ids) != [0, 1, 2, 3, 4] or any(event[2] != incarnation for event in events):
            failures.append(f"{name}: events={events}")
        elif ids[0] != 0 or any(ids.index(first) > ids.index(second) for first, second in [(2, 3), (1, 4), (2, 4)]):
            failures.append(f"{name}: order={ids}")
    if events := cluster.call_method("observer", "list_events"):
        failures.append(f"monitors fired: events={events}")
    return failures, "; ".join(failures) or "every event ran once, in order"


run_reproduction(reproduce)
