# test: pass requires=release-0.2
"""`rollout start --from FILE` must select the components of a module that no longer runs.

The control passes that module's hash.
"""

from support import COUNTER_V1, IS_CONTROL, run_reproduction, start_old_cluster

from audit.declarations import REPOSITORY

OLD_MODULE = REPOSITORY / "formats/v2/modules/counter_v1.wasm"


def reproduce():
    cluster = start_old_cluster("VATWORK_0_2_BINARY")
    old_hash = cluster.deploy_component("counter", OLD_MODULE)["module"]
    cluster.convert_with_old_modules()
    selector = old_hash if IS_CONTROL else OLD_MODULE
    options = ["--from", selector, "--soak", "0s", "--allow-irreversible"]
    result = cluster.run_command("rollout", "start", COUNTER_V1, *options)
    module = cluster.query_json("inspect", "counter")["summary"]["module"]
    return module == old_hash, f"{module=:.12} {old_hash=:.12} {result=}"


run_reproduction(reproduce)
