# test: fail
# known issue: Other defects
# trigger: A node has 64 workers, a component has over 50 timers, or a method's name has a quotation mark
# effect: The node does not start. The dashboard's second page gets 400. The metric's label is escaped twice.
# avoid: Use fewer workers, and `vatwork inspect`.
"""The label `method` of `/metrics` must decode to the entry point's name. The control's name has no quotation mark."""

import json
import re

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module("account"), Cluster(1, replica_count=1)
    cluster.deploy_component("account", module)
    cluster.call_method("account", "set_timers", timer_count=1, delay_ms=0)
    expected = "Account.set_timers" if IS_CONTROL else 'say "hello"'

    def list_labels():
        text = cluster.send_http(1, "/metrics", method="GET")[1]
        labels = {json.loads(label) for label in re.findall(r'method=("(?:[^"\\]|\\.)*")', text)}
        return len(labels) == 2 and sorted(labels)

    labels = wait_until(list_labels, 10)
    assert labels, "the metrics lack a method"
    return expected not in labels, f"{expected=} {labels=}"


run_reproduction(reproduce)
