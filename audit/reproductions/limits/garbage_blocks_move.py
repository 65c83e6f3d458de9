# test: pass
"""A busy component must be movable, so that its shard can be relieved or drained.

The component keeps replacing its only collection, of 5,000 entries, which saturates its shard. Three moves with a
`--max-pause` of an hour are tried. The control waits 200 ms between two replacements.
"""

import time

from support import IS_CONTROL, Cluster, build_module, log_event, run_reproduction


def reproduce():
    module, cluster = build_module("snapshot_keeper"), Cluster(3, shard_count=2)
    cluster.deploy_component("keeper", module, 1)
    cluster.call_method("keeper", "start_rounds", entry_count=5000, delay_ms=200 if IS_CONTROL else 0)
    time.sleep(3)
    for _ in range(3):
        move = cluster.run_command("move", "keeper", "--shard", 2, "--max-pause", "1h")
        log_event(f"exit_code={move.exit_code} {move.stdout}{move.stderr}")
        if move.exit_code == 0:
            return False, move.stdout
    return True, f"3 moves failed: {move.stderr}"


run_reproduction(reproduce)
