# test: pass
"""The metric behind `VatworkDeadLetters` must show a letter whose leader died before any scrape.

The control does not restart the node.
"""

import re

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module("party"), Cluster(1)
    cluster.deploy_component("party", module)
    cluster.call_method("party", "create_dead_letter", target=refer_to("party"))
    assert wait_until(lambda: cluster.query_json("dead-letters", "party"), 10)
    if not IS_CONTROL:
        cluster.stop_node(1)
        cluster.start_node(1)
        assert cluster.wait_until_healthy(30)
    assert cluster.query_json("dead-letters", "party")

    def scrape_letter_counts():
        status, metrics = cluster.send_http(1, "/metrics", method="GET")
        assert status == 200, metrics
        return list(map(float, re.findall(r"^vatwork_shard_dead_letter_count\S* (\S+)", metrics, re.MULTILINE)))

    wait_until(lambda: any(scrape_letter_counts()), 8, 1)
    assert (letter_counts := scrape_letter_counts()), "the metric is absent"
    return not any(letter_counts), f"vatwork_shard_dead_letter_count={letter_counts} with one stored letter"


run_reproduction(reproduce)
