# test: fail
# known issue: Lost data and wrong answers
# trigger: A cluster is restored
# effect: It reuses audit numbers and rollout IDs, turns automatic placement on, and ends each drain.
# avoid: Discard the old numbers, and repeat the placement commands.
"""A cluster with `cluster placement off` and a drained shard is backed up and restored. Both settings must survive.

The control restarts the original cluster instead.
"""

from harness import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction

DRAINED_SHARD = 2


def read_settings(cluster, prefix):
    """Returns the placement setting, and how many of 12 components without `--shard` start in the drained shard."""
    reports = [cluster.query_json("deploy", f"{prefix}-{index}", COUNTER_V1) for index in range(12)]
    spawn_count = sum(report["component"].startswith(f"c{DRAINED_SHARD}.") for report in reports)
    return {"placement": cluster.query_json("cluster", "placement"), "drained_shard_spawn_count": spawn_count}


def reproduce():
    cluster = Cluster(1, shard_count=2, replica_count=1)
    cluster.deploy_component("counter", COUNTER_V1, DRAINED_SHARD)
    cluster.query_json("cluster", "placement", "off")
    cluster.query_json("cluster", "drain-shard", DRAINED_SHARD)
    expected = read_settings(cluster, "earlier")
    archive = cluster.scratch_directory / "exchange.backup"
    cluster.query_json("backup", archive)
    if IS_CONTROL:
        cluster.restart_node(1)
    else:
        cluster = Cluster(1, replica_count=1)
        result = cluster.run_command("restore", archive)
        assert result.exit_code == 0, result
        print(result.stdout, result.stderr)
    actual = read_settings(cluster, "later")
    return actual != expected, f"before: {expected}; afterwards: {actual}"


run_reproduction(reproduce)
