# test: pass
"""Two tokens with equal backlogs must get similar shares of a component's turns, however many sessions each opens.

The calls are queued while the component is suspended. In the control each token has one session.
"""

from support import IS_CONTROL, Cluster, build_module, cleanups, run_reproduction
from vatwork import Client, ClientConfig

from audit.cluster import CLIENT_PORT

CALL_COUNT, WORK_BYTES = 160, 500_000
SESSION_COUNTS = [1, 1 if IS_CONTROL else 16]


def reproduce():
    module, cluster = build_module("party"), Cluster(1)
    cluster.deploy_component("hub", module)
    cluster.query_json("suspend", "hub")
    calls = []
    for index, session_count in enumerate(SESSION_COUNTS):
        config = ClientConfig(
            endpoints=[f"{cluster.get_host(1)}:{CLIENT_PORT}"],
            token=cluster.run_command("token", "create", f"desk{index}", "--root", "hub").stdout.strip(),
            ca_certificate=(cluster.directory / "ca.pem").read_text(),
        )
        client = cleanups.enter_context(Client(config))
        for _ in range(session_count):
            hub = client.open_session(sheds_load=False).import_name("hub")
            for _ in range(CALL_COUNT // session_count):
                calls.append(hub.start_call("append_number", number=index, work_bytes=WORK_BYTES, result_bytes=0))
    for call in calls:
        call.wait_for_ack()
    cluster.query_json("resume", "hub")
    for call in calls:
        call.wait_for_result()
    turn_count = cluster.call_method("hub", "list_numbers")[:CALL_COUNT].count(0)
    return turn_count < CALL_COUNT / 4, f"the first token had {turn_count} of the first {CALL_COUNT} deliveries"


run_reproduction(reproduce)
