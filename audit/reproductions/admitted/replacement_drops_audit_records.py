# test: fail
# known issue: Lost data and wrong answers
# trigger: A shard is lost before it has copied its audit records to the control group
# effect: `replace-shards` [deletes them](journal/design/lost-shards.md#what-remains) without a report, although the surviving replica has them.
# avoid: Copy the survivor's data directory first.
"""`replace-shards` must keep the audit records that the surviving replica has.

An operator's call commits on all replicas of its shard while the control group has no majority. That shard is then lost
and replaced. In the control the call precedes the outage.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until

EVENT = "audited call"


def reproduce():
    module, cluster = build_module(), Cluster(9, shard_count=3)
    statuses = {entry["shard"]: entry for entry in cluster.list_shards()}
    control_nodes = set(statuses.pop(0)["replicas"])
    lost_status, intact_status, stopped_status = sorted(
        statuses.values(), key=lambda entry: len(control_nodes.intersection(entry["replicas"]))
    )
    follower = min(control_nodes.intersection(intact_status["replicas"]) - {intact_status["leader"]})
    stopped_nodes = [*stopped_status["replicas"], follower]
    assert 2 * len(control_nodes.intersection(stopped_nodes)) > len(control_nodes), f"{control_nodes=} {statuses=}"
    cluster.deploy_component("payer", module, lost_status["shard"])
    cluster.deploy_component("registry", module, intact_status["shard"])
    (session, payer), (_, registry) = cluster.open_http_session("payer"), cluster.open_http_session("registry")
    target = cluster.send_http(f"{session}/import/registry")[1]["result"]

    def send_audited_call():
        # The first record is sent at once, and can reach a control node's log. The second waits behind it.
        for event in "first call", EVENT:
            assert cluster.send_http(f"{payer}/call/record_event", {"event": event})[0] == 200
            time.sleep(0.5)

    def send_lost_commit():
        assert cluster.send_http(f"{payer}/call/send_event", {"target": target, "event": "lost commit"})[0] == 200
        assert wait_until(lambda: cluster.send_http(f"{registry}/call/get_events")[1]["result"], 10)

    if IS_CONTROL:
        send_audited_call()
    for node in stopped_nodes:
        cluster.stop_node(node)
    if not IS_CONTROL:
        send_audited_call()
    cluster.replace_shard(lost_status, send_lost_commit, stopped_nodes)
    has_record = bool(wait_until(lambda: EVENT in cluster.run_command("audit").stdout, 10))
    audit_log = cluster.run_command("audit").stdout
    assert "get_events" in audit_log, "the intact shard has not copied its records"
    return not has_record, f"the audit log {has_record=} of the answered call"


run_reproduction(reproduce)
