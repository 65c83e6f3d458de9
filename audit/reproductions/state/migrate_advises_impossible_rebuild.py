# test: pass requires=release-0.1 --sdk-0.1
"""`vatwork migrate` must succeed for a correct module of the 0.1 SDK, at the latest after the remedy that it advises.

The module has two collections of one value type. The trigger is `#[serde(untagged)]` on an unrelated parameter's type.
If the rebuild is refused, the script follows the advice to rewrite each entry in a method.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_with_selected_sdk, run_reproduction

SOURCE_NAME = "migrate_advises_impossible_rebuild.rs"


def find_violations():
    versions = [version + ",control" * IS_CONTROL for version in ["v1", "v2"]]
    v1, v2 = (build_with_selected_sdk(SOURCE_NAME, version) for version in versions)
    with Cluster(1) as cluster:
        cluster.deploy("book", v1)
        cluster.call("book", "add_bid", units=7)
        assert cluster.try_upgrade("book", v2)
        try:
            print(cluster.run("migrate", "book").rstrip())
        except CommandError as error:
            print(error)
            assert "rebuild the module" in str(error)
            try:
                cluster.migrate_rebuilt_module("book", SOURCE_NAME, versions[1])
            except CommandError as build_error:
                assert "#[data] does not support" in str(build_error), build_error
                if "`get` and `insert` each entry" not in str(error):
                    return ["migrate advises only a rebuild of the unchanged source, which the current SDK refuses"]
                assert cluster.try_upgrade("book", build_with_selected_sdk(SOURCE_NAME, versions[1] + ",v3"))
                cluster.call("book", "rewrite_bid")
                print(cluster.run("migrate", "book").rstrip())
        assert cluster.call("book", "get_bid") == 700
    return []


run_reproduction(find_violations)
