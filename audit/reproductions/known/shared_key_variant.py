# test: pass requires=release-0.1
"""An upgrade from a module of the 0.1 SDK renames a key's variant. It must be refused, or keep the entry.

Another map's key has a variant of the old name. The control omits that variant.
A rebuild of the unchanged source must be accepted.
"""

from support import IS_CONTROL, build_module, run_reproduction, start_old_cluster


def reproduce():
    first = build_module("shared_variant", "" if IS_CONTROL else "key", uses_previous_sdk=True)
    second = build_module("shared_variant", "v2" if IS_CONTROL else "key,v2")
    unchanged = build_module("shared_variant", "" if IS_CONTROL else "key")
    cluster = start_old_cluster()
    cluster.deploy_component("desk", first)
    cluster.deploy_component("rebuilt", first)
    cluster.convert_with_old_modules()
    if cluster.run_command("upgrade", "desk", second).exit_code != 0:
        cluster.rebuild_component("desk", unchanged)
    total = cluster.call_method("desk", "get_total")
    cluster.rebuild_component("rebuilt", unchanged)
    is_rebuilt = cluster.call_method("rebuilt", "get_running_incarnation") == 2
    return total != 70 or not is_rebuilt, f"total={total}, expected=70, is_rebuilt={is_rebuilt}"


run_reproduction(reproduce)
