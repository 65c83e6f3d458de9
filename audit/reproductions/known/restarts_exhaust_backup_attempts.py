# test: pass
# test: fail --prompt
# known issue: Hangs and crashes
# trigger: Nodes keep restarting faster than a backup is read
# effect: It [finishes only after the restarts end](journal/design/backup.md#changes-of-leader), and fails if they last
#   over an hour.
# avoid: Raise `--rate`.
"""A backup must finish while the nodes restart one at a time, since every shard stays available.

A low `--rate` makes it slower than one rolling restart. The control restarts no node.
With `--prompt` it must finish before the restarts end.
"""

import itertools
import sys
import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction

BLOB_COUNT, MAX_FAULT_DURATION_S = 20, 60


def reproduce():
    module, cluster = build_module("party"), Cluster(shard_count=3)
    for shard in (1, 2, 3):
        cluster.deploy_component(f"party{shard}", module, shard)
        for seed in range(BLOB_COUNT):
            assert cluster.send_http(1, f"/v1/components/party{shard}/call/store_blob", {"seed": seed})[0] == 200
    backup = cluster.start_command("backup", cluster.scratch_directory / "archive", "--rate", 1)
    deadline = time.monotonic() + MAX_FAULT_DURATION_S
    for node in itertools.cycle(cluster.nodes):
        if IS_CONTROL or backup.poll() is not None or time.monotonic() > deadline:
            break
        time.sleep(0.5)
        cluster.stop_node(node)
        cluster.start_node(node)
        assert cluster.wait_until_healthy(30)
    if "--prompt" in sys.argv and not IS_CONTROL and backup.poll() is None:
        return True, f"the backup still runs after {MAX_FAULT_DURATION_S} s of restarts"
    output = backup.communicate(timeout=90)[0]
    return backup.returncode != 0, f"exit_code={backup.returncode}: {output[-400:]}"


run_reproduction(reproduce)
