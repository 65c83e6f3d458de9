# test: fail requires=release-0.1
# known issue: Lost data and wrong answers
# trigger: An argument for a module of the 0.1 SDK has a misspelt nested field
# effect: The module ignores it, so an order loses its limit.
# avoid: Rebuild the module with the current SDK.
"""A module of the 0.1 SDK must refuse a misspelt field inside an argument. The control uses the current SDK."""

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    module, cluster = build_module("orders", uses_previous_sdk=not IS_CONTROL), Cluster(1)
    deployed = cluster.run_command("deploy", "desk", module)
    if deployed.exit_code != 0:
        return False, f"the module was refused: {deployed.stderr}"
    assert cluster.call_method("desk", "place_order", order={"quantity": 4, "limit": 9}) == 9
    result = cluster.run_command("call", "desk", "place_order", '{"order": {"quantity": 4, "limt": 9}}')
    return result.exit_code == 0, f"exit_code={result.exit_code}, limit={result.stdout} {result.stderr}"


run_reproduction(reproduce)
