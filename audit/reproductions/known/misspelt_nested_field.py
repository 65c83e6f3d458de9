# test: pass requires=release-0.1
"""A module of the 0.1 SDK ignores a misspelt field inside an argument, so it must not run until it is rebuilt."""

from support import build_module, run_reproduction, start_old_cluster


def reproduce():
    old, rebuilt = build_module("orders", uses_previous_sdk=True), build_module("orders")
    cluster = start_old_cluster()
    cluster.deploy_component("desk", old)
    cluster.convert_with_old_modules()
    assert "was built with an SDK before 0.3" in cluster.run_command("deploy", "other", old).stderr
    cluster.rebuild_component("desk", rebuilt)
    assert cluster.call_method("desk", "place_order", order={"quantity": 4, "limit": 9}) == 9
    result = cluster.run_command("call", "desk", "place_order", '{"order": {"quantity": 4, "limt": 9}}')
    return result.exit_code == 0, f"exit_code={result.exit_code}, limit={result.stdout} {result.stderr}"


run_reproduction(reproduce)
