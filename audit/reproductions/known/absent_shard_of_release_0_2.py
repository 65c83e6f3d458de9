# test: pass requires=release-0.2
# test: pass requires=release-0.2 --force
"""A cluster in which release 0.2 accepted a mistyped component ID can be backed up and recovered after its upgrade.

Under release 0.2 a component calls a reference to a shard that does not exist. After the upgrade a backup, its recount
and its restore must succeed, and so must a backup of the restored cluster.
With `--force`, the component's shard instead loses two replicas, and must serve after `cluster recover`.
The control uses the correct ID.
"""

import os
import signal
import sys
import time
from pathlib import Path

import support
from support import BINARY, IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def check_backup_commands(cluster):
    archive, restored_cluster = cluster.scratch_directory / "archive", Cluster(1)
    for target, *command in [
        (cluster, "backup", archive),
        (cluster, "recount", archive),
        (restored_cluster, "restore", archive),
        (restored_cluster, "call", "caller", "get_price"),
        (restored_cluster, "backup", restored_cluster.scratch_directory / "archive"),
    ]:
        result = target.run_command(*command, "--timeout", 10)
        if result.exit_code != 0:
            return True, f"command={command}: {result}"
    return False, "the backup was recounted and restored"


def reproduce():
    module = build_module("poller")
    support.BINARY = Path(os.environ["VATWORK_0_2_BINARY"])
    cluster = Cluster()
    cluster.deploy_component("caller", module)
    component = cluster.deploy_component("bank", module)["component"]
    target = refer_to(component if IS_CONTROL else component.replace("c1.", "c11."))
    cluster.call_method("caller", "start_retries", target=target, has_result=True, duration_ms=0)
    for node in cluster.nodes:
        cluster.stop_node(node, signal.SIGKILL)
    cluster.inner.binary = support.BINARY = BINARY
    for node in cluster.nodes:
        cluster.start_node(node)
    assert wait_until(lambda: cluster.run_command("call", "caller", "get_price", "--timeout", 3).exit_code == 0, 40)
    if "--force" not in sys.argv:
        return check_backup_commands(cluster)

    time.sleep(3)
    for node in (2, 3):
        cluster.stop_node(node)
    cluster.recover_cluster([2, 3])
    is_serving = wait_until(
        lambda: cluster.run_command("call", "caller", "get_price", "--timeout", 3).exit_code == 0, 12
    )
    cluster.print_status()
    if is_serving:
        return False, "the forced shard serves"
    result = cluster.run_command("cluster", "replace-shards", 1, "--accept-data-loss", "--timeout", 5)
    return True, f"the forced shard does not serve; replace-shards: {result}"


run_reproduction(reproduce)
