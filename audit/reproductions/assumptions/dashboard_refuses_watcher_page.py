# test: fail
# known issue: Other defects
# trigger: A node has 64 workers, a component has over 50 timers, or a method's name has a quotation mark
# effect: The node does not start. The dashboard's second page gets 400. The metric's label is escaped twice.
# avoid: Use fewer workers, and `vatwork inspect`.
"""The dashboard must serve the second page of a component's timers. The control pages through its dead letters."""

from urllib.parse import quote

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until

ROW_COUNT = 60


def reproduce():
    module, cluster = build_module("account"), Cluster(1, replica_count=1)
    component = cluster.deploy_component("account", module)["component"]
    cluster.call_method("account", "set_timers", timer_count=ROW_COUNT, delay_ms=3_600_000)
    for _ in range(ROW_COUNT):
        assert cluster.send_http(1, "/v1/components/account/send/absent_method")[0] == 200
    table, parameter = ("dead_letters", "letters_after") if IS_CONTROL else ("watchers", "watchers_after")
    path = f"/v1/dashboard/components/{component}"
    cursor = wait_until(lambda: cluster.send_http(1, path, method="GET")[1][table]["next"], 10)
    assert cursor, f"{table=} has only one page"
    status, body = cluster.send_http(1, f"{path}?{parameter}={quote(cursor)}", method="GET")
    return status != 200, f"{parameter}={cursor} {status=} {body.get('error', '')}"


run_reproduction(reproduce)
