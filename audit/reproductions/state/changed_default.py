# test: pass
"""A field that read as its default must not read as another value after an accepted upgrade.

One upgrade makes the field an `Option`, and one deletes its default. The control runs `vatwork migrate` first.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2, v3, v4 = (build_module("changed_default.rs", f"v{number}") for number in range(1, 5))
    violations = []
    with Cluster() as cluster:
        for name, module in (("becomes-optional", v3), ("loses-default", v4)):
            cluster.deploy(name, v1)
            cluster.call(name, "open_account", id=1)
            assert cluster.try_upgrade(name, v2)
            assert cluster.call(name, "get_limits", id=1) == [0, 1000]
            if IS_CONTROL:
                cluster.run("migrate", name)
            cluster.try_upgrade(name, module)
            limits = cluster.call(name, "get_limits", id=1)
            if limits != [0, 1000]:
                violations.append(f"{name}: limits={limits}, expected=[0, 1000]")
    return violations


run_reproduction(find_violations)
