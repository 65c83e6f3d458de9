# test: pass requires=release-0.3
"""`rollback` must change nothing if a `rollback` of release 0.3 started the current incarnation.

In the control the current binary performs both rollbacks.
"""

import os
import signal
from pathlib import Path

from support import BINARY, IS_CONTROL, run_reproduction, start_old_cluster

from audit.builds import compile_module

ROLLBACK_COMMAND = ("rollback", "worker", "--allow-removed-methods")


def reproduce():
    source = (Path(__file__).parent / "components" / "debiting_router.rs").read_text()
    old_module, new_module = (
        compile_module(os.environ["VATWORK_0_3_BINARY"], text) for text in (source, source.replace("+=", "-="))
    )
    cluster = start_old_cluster("VATWORK_0_3_BINARY")
    expected_module = cluster.deploy_component("worker", old_module)["module"]
    cluster.query_json("upgrade", "worker", new_module)
    if not IS_CONTROL:
        cluster.query_json(*ROLLBACK_COMMAND)
    cluster.stop_node(1, signal.SIGTERM)
    cluster.inner.binary = BINARY
    cluster.start_node(1)
    assert cluster.wait_until_healthy(60), "the current binary did not start"
    if IS_CONTROL:
        cluster.query_json(*ROLLBACK_COMMAND)
    repeat = cluster.run_command(*ROLLBACK_COMMAND)
    module = cluster.query_json("inspect", "worker")["summary"]["module"]
    return module != expected_module, f"{module=:.12} {expected_module=:.12} {repeat=}"


run_reproduction(reproduce)
