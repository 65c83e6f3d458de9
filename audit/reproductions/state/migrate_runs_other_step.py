# test: pass
# test: pass requires=release-0.2 --sdk-0.2
# test: pass requires=release-0.1 --sdk-0.1
"""`vatwork migrate` must give each entry the value that its own type's step or default gives it, or fail.

The trigger is `migrate` on two collections whose value types share a name. The control migrates by reading.
With `--sdk-0.1` or `--sdk-0.2` the modules are from that SDK. `migrate` must succeed if the two steps are equal.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_with_selected_sdk, run_reproduction

CASES = [("step", "v2", [700, 7]), ("default", "v3", [1_000_000, 10]), ("equal", "v2,v5", [700, 700])]


def find_violations():
    violations, v1 = [], build_with_selected_sdk("migrate_runs_other_step.rs", "v1")
    modules = [build_with_selected_sdk("migrate_runs_other_step.rs", features) for _, features, _ in CASES]
    with Cluster(1) as cluster:
        for (name, _, _), module in zip(CASES, modules, strict=True):
            cluster.deploy(name, v1)
            cluster.call(name, "open_account", amount=7)
            assert cluster.try_upgrade(name, module)
        cluster.upgrade_nodes()
        for name, _, expected in CASES:
            try:
                if not IS_CONTROL:
                    print(cluster.run("migrate", name).rstrip())
            except CommandError as error:
                print(error)
                if "several types named Balance" not in str(error) or name == "equal":
                    violations.append(f"in case={name}, migrate fails: {error}")
            if (values := cluster.call(name, "get_values")) != expected:
                violations.append(f"in case={name}, cash and shares read as {values}, expected={expected}")
    return violations


run_reproduction(find_violations)
