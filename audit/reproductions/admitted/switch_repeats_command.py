# test: fail requires=release-0.3
# known issue: Lost data and wrong answers
# trigger: A keyed call ran under release 0.3 in a session without a key, and is repeated in another session after the
#   upgrade
# effect: It [runs again](journal/bugs/repeated-upgrade-acts-again.md#left-open), as it did under 0.3.
# avoid: Repeat it in the same session, or finish such calls before the upgrade.
"""A command that ran under release 0.3 is repeated after the restart with this one. It must not act again.

By default it is a keyed call in a new session without a key. With `--upgrade` it is an `upgrade`.
In the control this release runs both.
"""

import signal
import sys
from pathlib import Path

from support import BINARY, IS_CONTROL, Cluster, get_previous_binary, run_reproduction

from audit.builds import compile_module


def reproduce():
    source = Path(__file__).with_name("party.rs").read_text()
    first, second = (
        compile_module(get_previous_binary(), text) for text in (source, source.replace('"leg"', '"part"'))
    )
    cluster = Cluster(1, binary=BINARY if IS_CONTROL else get_previous_binary())
    cluster.deploy_component("ledger", first)

    def run_command():
        if "--upgrade" in sys.argv:
            return cluster.query_json("upgrade", "ledger", second)["incarnation"]
        _, root = cluster.open_http_session("ledger")
        cluster.send_http(f"{root}/call/record_event", {"event": "payment"}, key="invoice-17")
        return cluster.get_events("ledger")

    before = run_command()
    cluster.stop_node(1, signal.SIGTERM)
    cluster.inner.binary = BINARY
    cluster.start_node(1)
    assert cluster.wait_until_healthy(60)
    after = run_command()
    return before != after, f"{before=} {after=}"


run_reproduction(reproduce)
