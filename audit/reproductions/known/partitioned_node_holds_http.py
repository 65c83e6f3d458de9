# test: pass
"""A node that reaches no peer must answer an HTTP call, with 503 if need be, or fail its health check."""

import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction


def reproduce():
    cluster = Cluster(has_proxy=True)
    cluster.deploy_component("counter", COUNTER_V1)
    cluster.partition_nodes([] if IS_CONTROL else [3])
    time.sleep(3)
    status, _ = cluster.send_http(3, "/v1/components/counter/call/get", timeout_s=75)
    health, readiness = (cluster.send_http(3, path, method="GET")[0] for path in ("/healthz", "/readyz"))
    return (
        status == 0 and health == 200,
        f"call status={status} (0: none in 75 s), /healthz={health}, /readyz={readiness}",
    )


run_reproduction(reproduce)
