# test: pass
# test: pass --sequence
# test: pass requires=release-0.2 --sdk-0.2
"""Invalid arguments below the size limit must be rejected with `InvalidArguments`, and must not stop the callee.

The trigger is an unknown field with 600,000 elements in a tagged enum. With `--sequence` it is a mistyped element
after 600,000 valid ones. The control has 1,000. With `--sdk-0.2` release 0.2 deploys the component with a
module of its SDK, which must not run until it is rebuilt.
"""

import os
import sys
from pathlib import Path

import support
from support import BINARY, IS_CONTROL, Cluster, build_module, run_reproduction, start_old_cluster


def reproduce():
    module = build_module("strict_escrow")
    if "--sdk-0.2" in sys.argv:
        support.BINARY = Path(os.environ["VATWORK_0_2_BINARY"])
        old_module, support.BINARY = build_module("strict_escrow", "unmarked"), BINARY
        cluster = start_old_cluster("VATWORK_0_2_BINARY", 3)
        cluster.deploy_component("escrow", old_module)
        cluster.convert_with_old_modules()
        cluster.rebuild_component("escrow", module)
    else:
        cluster = Cluster()
        cluster.deploy_component("escrow", module)
    token = cluster.run_command("token", "create", "client", "--root", "escrow").stdout.strip()
    elements = [0] * (1000 if IS_CONTROL else 600_000)
    method, arguments = "submit_order", {"order": {"type": "Buy", "quantity": 1, "extra": elements}}
    if "--sequence" in sys.argv:
        method, arguments = "count_amounts", {"amounts": [*elements, "text"]}
    status, response = cluster.send_http(1, f"/v1/components/escrow/call/{method}", arguments, token=token)
    summary = cluster.query_json("list")[0]
    if "suspended" not in str(summary["status"]).lower():
        assert "invalid_arguments" in str(response), f"{status=} {response=}"
        return False, f"{status=} {response=}"
    cluster.query_json("resume", "escrow")
    result = cluster.run_command("call", "escrow", "count_amounts", '{"amounts": []}', "--timeout", 5)
    return True, f"status={summary['status']}; after resume, another client gets {result.stdout or result.stderr}"


run_reproduction(reproduce)
