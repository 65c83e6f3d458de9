# test: pass
# test: pass --repeat
"""`--redeliver-all` must deliver every dead letter that is not refused.

A terminated component has one letter of which it was the recipient, which is refused, and then 3,000 letters for a
live one. The control discards the first letter beforehand. With `--repeat` 1,024 are refused, and the command runs five times.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until
from support import create_root_reference as root

REFUSED_COUNT, RUN_COUNT = (1024, 5) if "--repeat" in sys.argv else (1, 1)
PAYMENT_COUNT = 3000


def run_scenario():
    module, _ = build_agent()
    cluster = Cluster(node_count=1)
    for name in ("payer", "payee"):
        cluster.query_json("deploy", name, module)

    def count_letters():
        return cluster.query_json("inspect", "payer")["summary"]["dead_letter_count"]

    def count_payments():
        return cluster.get_counters("payee").get("received:payments", 0)

    cluster.call_method("payer", "set_failing", is_failing=True)
    cluster.call_method("payee", "send_entries", target=root("payer"), entries=["failed"] * REFUSED_COUNT, exits=False)
    assert wait_until(lambda: count_letters() == REFUSED_COUNT, 90)
    if IS_CONTROL:
        cluster.query_json("dead-letters", "payer", "--discard-all")
    expected_count = count_letters() + PAYMENT_COUNT
    arguments = {"target": root("payee"), "stream": "payments", "count": PAYMENT_COUNT, "byte_count": 0}
    cluster.call_method("payer", "pipeline_items", **arguments)
    cluster.call_method("payee", "monitor_peer", target=root("payer"))
    cluster.query_json("terminate", "payer")
    assert wait_until(lambda: cluster.call_method("payee", "get_log") == ["proof"], 90)
    cluster.call_method("payee", "release_held", count=0, byte_count=0)
    assert wait_until(lambda: count_letters() == expected_count, 90)
    for _ in range(RUN_COUNT):
        result = cluster.run_command("dead-letters", "payer", "--redeliver-all")
        time.sleep(2)
        print(f"exit_code={result.returncode} {result.stdout} {result.stderr} payment_count={count_payments()}")
    return wait_until(lambda: count_payments() == PAYMENT_COUNT, 60), (
        f"payment_count={count_payments()} of {PAYMENT_COUNT}; letter_count={count_letters()}"
    )


run_reproduction(run_scenario)
