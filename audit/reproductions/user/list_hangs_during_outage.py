# test: fail
# known issue: Hangs and crashes
# trigger: A shard, or the control group, is unavailable
# effect: `list --problems` prints nothing. Without the control group, `upgrade`, `rollback` and `suspend` wait.
# avoid: List the other shards with `--shard`.
"""`list --problems`, step 2 of docs/incidents.md, prints nothing until its timeout while any shard is unavailable.

A suspended account is in a healthy shard, and the unavailable shard is empty. The control stops no node.
"""

import time

from releases import IS_CONTROL, Cluster, build_release, run_and_print, run_reproduction

TIMEOUT_S = 20


def reproduce():
    cluster = Cluster(3, shard_count=3, replica_count=1)
    control_nodes = [cluster.get_shard_status(0)["leader"]]
    leaders = {shard: cluster.get_shard_status(shard)["leader"] for shard in (1, 2, 3)}
    stopped_shard = next(shard for shard, node in leaders.items() if node not in control_nodes)
    healthy_shard = next(shard for shard, node in leaders.items() if node != leaders[stopped_shard])
    cluster.deploy_component("account", build_release(1), healthy_shard)
    cluster.query_json("suspend", "account")
    if not IS_CONTROL:
        cluster.stop_node(leaders[stopped_shard])
    assert cluster.run_command("inspect", "account", "--timeout", 10).exit_code == 0
    start_s = time.monotonic()
    result = run_and_print(cluster, "list", "--problems", "--timeout", TIMEOUT_S)
    return "suspended" not in result.stdout, (
        f"exit_code={result.exit_code} after {time.monotonic() - start_s:.0f} s, "
        f"with line_count={len(result.stdout.splitlines())} and stderr={result.stderr!r}"
    )


run_reproduction(reproduce)
