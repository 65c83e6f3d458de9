# test: pass requires=release-0.1
"""The unchanged rebuild of a module of the 0.1 SDK must be accepted, also with an enum key and records of 1 MB.

The control has records of 500 kB.
"""

from support import IS_CONTROL, build_module, run_reproduction, start_old_cluster


def reproduce():
    first = build_module("large_records", uses_previous_sdk=True)
    rebuilt = build_module("large_records")
    cluster = start_old_cluster()
    cluster.deploy_component("desk", first)
    cluster.call_method("desk", "store_records", byte_count=500_000 if IS_CONTROL else 1_000_000)
    cluster.convert_with_old_modules()
    cluster.rebuild_component("desk", rebuilt, "--allow-removed-methods")
    is_rebuilt = cluster.call_method("desk", "get_running_incarnation") == 2
    return not is_rebuilt, f"is_rebuilt={is_rebuilt}"


run_reproduction(reproduce)
