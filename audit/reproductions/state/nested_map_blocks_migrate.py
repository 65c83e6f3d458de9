# test: pass requires=release-0.1 --sdk-0.1
"""`vatwork migrate` must succeed if only one collection field has the value type's name.

The trigger is that the field is a map of maps. With `--sdk-0.1` or `--sdk-0.2` the modules are from that SDK.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_with_selected_sdk, run_reproduction


def find_violations():
    versions = [version + ",control" * IS_CONTROL for version in ["v1", "v2"]]
    v1, v2 = (build_with_selected_sdk("nested_map_blocks_migrate.rs", version) for version in versions)
    with Cluster(1) as cluster:
        cluster.deploy("book", v1)
        assert cluster.try_upgrade("book", v2)
        cluster.upgrade_nodes()
        try:
            print(cluster.run("migrate", "book").rstrip())
        except CommandError as error:
            assert "several types named Order" in str(error), error
            return [f"migrate fails: {error}"]
    return []


run_reproduction(find_violations)
