# test: pass
"""Ordinary writes of a rolled-back version must give the results that the later version gives.

`--case=replace`, `--case=move` or `--case=trap` judges one of them. The control does not roll back.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    first, second, cluster = build_module("positions"), build_module("positions", "v2"), Cluster()
    cluster.deploy_component("book", first)
    cluster.query_json("upgrade", "book", second)
    for key in (1, 2, 3):
        cluster.call_method("book", "open_position", key=key, owner="bob", quantity=100 + key)
        cluster.call_method("book", "set_hold", key=key, hold=40 + key)
    if not IS_CONTROL:
        print(cluster.run_command("rollback", "book"))
    cluster.call_method("book", "replace_position", key=1, owner="ann", quantity=7)
    cluster.call_method("book", "copy_position", source=2, target=8)
    cluster.call_method("book", "close_position", key=2)
    reopened = cluster.run_command("call", "book", "close_and_open", '{"closed_key": 3, "key": 9, "owner": "cy"}')
    if cluster.call_method("book", "get_version") == 1:
        cluster.query_json("upgrade", "book", second)
    replaced, moved = (cluster.call_method("book", "get_position", key=key) for key in (1, 8))
    checks = {"replace": replaced.get("hold") is None, "move": moved.get("hold") == 42, "trap": reopened.exit_code == 0}
    cases = [flag[7:] for flag in sys.argv if flag.startswith("--case=")] or checks
    failures = [case for case in cases if not checks[case]]
    return (
        failures,
        f"failed={failures}; fresh value={replaced}; moved value={moved}; close_and_open: {reopened.stderr or 'ok'}",
    )


run_reproduction(reproduce)
