# test: pass
"""A terminated sender's dead letter must be redeliverable, whatever its method is called.

The trigger is an application's method named `spawn`. The control calls an equal method named `create`.
"""

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module("skipped_events"), Cluster()
    cluster.deploy_component("sender", module)
    cluster.deploy_component("receiver", module)
    method = "create" if IS_CONTROL else "spawn"
    cluster.query_json(
        "call", "sender", "send_to_target", f'{{"peer": {{"$ref": "root:receiver"}}, "method": "{method}"}}'
    )
    cluster.query_json("terminate", "sender")
    assert wait_until(lambda: "terminated" in cluster.run_command("call", "sender", "get_events").stderr.lower(), 10)
    cluster.call_method("receiver", "resolve_target")
    assert wait_until(lambda: method in cluster.run_command("dead-letters", "sender").stdout, 10)
    result = cluster.run_command("dead-letters", "sender", "--redeliver-all")
    events = wait_until(lambda: cluster.call_method("receiver", "get_events"), 3)
    return events != ["called"], f"{events=} after redelivery with exit_code={result.exit_code}: {result.stderr}"


run_reproduction(reproduce)
