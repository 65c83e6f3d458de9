# test: pass requires=release-0.2
# test: pass requires=release-0.2 --replace
"""A plain struct is rolled back under release 0.2, and then the nodes get the current binary.

The component must be listed and suspended, and keep its added field through a queued call and an upgrade.
With `--replace`: a fresh value must not get the field of the value that it replaces.
"""

import json
import sys

from support import build_module, run_reproduction, start_old_cluster


def reproduce():
    first, second = build_module("positions"), build_module("positions", "v2")
    cluster = start_old_cluster("VATWORK_0_2_BINARY")
    cluster.deploy_component("book", second)
    for key in (1, 2):
        cluster.call_method("book", "open_position", key=key, owner="bob", quantity=100 + key)
        cluster.call_method("book", "set_hold", key=key, hold=40 + key)
    cluster.query_json("upgrade", "book", first)
    cluster.convert_with_old_modules()
    assert "was rolled back to before 0.4" in cluster.run_command("inspect", "book").stdout
    assert cluster.run_command("migrate", "book").exit_code != 0
    assert "UnknownFields" in cluster.run_command("upgrade", "book", first, "--restart").stderr
    key, expected = (1, [None, 42]) if "--replace" in sys.argv else (9, [41, 42])
    arguments = json.dumps({"key": key, "owner": "ann", "quantity": 7})
    method = "replace_position" if "--replace" in sys.argv else "open_position"
    assert cluster.run_command("call", "book", method, arguments, "--one-way").exit_code == 0
    cluster.query_json("upgrade", "book", second)
    assert cluster.call_method("book", "get_position", key=key)["owner"] == "ann"
    holds = [cluster.call_method("book", "get_position", key=key)["hold"] for key in (1, 2)]
    return holds != expected, f"{holds=}, {expected=}"


run_reproduction(reproduce)
