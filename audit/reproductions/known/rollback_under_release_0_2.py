# test: pass requires=release-0.2
# test: fail requires=release-0.2 --replace
# known issue: Lost data and wrong answers
# trigger: A struct without `UnknownFields` was rolled back under release 0.2
# effect: Until the next version that declares its added field, a fresh value gets that field from the value it
#   replaces, and a copy loses it.
# avoid: Upgrade to the old source with an `UnknownFields` member.
"""A plain struct is rolled back under release 0.2, and then the nodes get the current binary.

A migration must keep its added field, and a possible move must trap and change nothing.
With `--replace`: a fresh value must not get the field of the value that it replaces. The control does not roll back.
"""

import os
import sys
from pathlib import Path

import support
from support import BINARY, IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    first, second = build_module("positions"), build_module("positions", "v2")
    support.BINARY = Path(os.environ["VATWORK_0_2_BINARY"])
    cluster = Cluster(1)
    cluster.deploy_component("book", second)
    for key in (1, 2):
        cluster.call_method("book", "open_position", key=key, owner="bob", quantity=100 + key)
        cluster.call_method("book", "set_hold", key=key, hold=40 + key)
    if not IS_CONTROL:
        cluster.query_json("upgrade", "book", first)
    cluster.stop_node(1)
    cluster.inner.binary = BINARY
    cluster.start_node(1)
    assert cluster.wait_until_healthy(60), "the current binary did not start"
    failures, expected = [], [41, 42]
    if "--replace" in sys.argv:
        cluster.call_method("book", "replace_position", key=1, owner="ann", quantity=7)
        expected = [None, 42]
    elif not IS_CONTROL:
        for command in (("upgrade", "book", first), ("migrate", "book")):
            moved = cluster.run_command("call", "book", "close_and_open", '{"closed_key": 2, "key": 9, "owner": "cy"}')
            if "of a later version" not in moved.stderr:
                failures.append(f"the possible move did not trap: {moved}")
            cluster.query_json(*command)
    cluster.query_json("upgrade", "book", second)
    holds = [cluster.call_method("book", "get_position", key=key)["hold"] for key in (1, 2)]
    if holds != expected:
        failures.append(f"holds={holds}, expected={expected}")
    return failures, "; ".join(failures) or f"holds={holds}"


run_reproduction(reproduce)
