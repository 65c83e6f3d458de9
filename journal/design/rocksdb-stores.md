# RocksDB as the log and the state store

## Problem

The thread that applies write sets also sends heartbeats, so a write stall looks like a dead node. Memory must stay
small, and a failing disk must never cause a false acknowledgement.

Figures are from release builds on a shared 32-core VM with a load average of 75 to 120.

## No write stalls

The level-0 and pending-compaction throttles are off. Six memtables are the only limit. Flushes run at nice 5 and
compactions at nice 10. RocksDB's own low priority is nice 19, which gets about 1.5% of a saturated core; it was
rejected on that arithmetic and not run. RocksDB logged no stall in the runs of the next section.

## Memtable size

At peak load, inserting into the memtable took over 15% of a node's CPU samples, the largest single item. Three nodes
pinned to two cores each, `bench call --concurrency 1000 --duration 12`, alternating:

| `state_memtable_mib` | Messages/s | CPU µs per message | Peak MB |
|---|---|---|---|
| 16 | 34,900, 40,200, 36,300 | 50, 50, 57 | 104, 104, 102 |
| 4 | 40,800, 43,600, 43,000 | 50, 46, 45 | 92, 91, 90 |

The small memtable wins on this workload, whose state is 6 MB. With about 200 MB of state, while
`bench settlement --scale 1` exported its references, compaction took 10 to 11% of a core with 16 MiB and 14 to 15%
with 4 MiB. Both reached the hub upgrade after 208 s, and its clean-up took 59 s with 16 MiB and 67 s with 4 MiB (one
run each, side by side, stopped before the final check). The default stays 16, because large state is the main job
and six larger buffers tolerate a slow disk for four times as long.

## Failures

- An I/O error ends the process with `_exit(74)`. A failed sync is never retried. On a full 12 MB tmpfs, the node
  exited after acknowledging a total of 6, refused to start while the disk was full, and returned 6 once there was space.
- Opening a database does not read its data blocks, so a corrupt block would stop the node again after every start.
  The node therefore leaves a `DAMAGED` file, and the next start sets the store aside.
- A full disk or a held lock at start is not damage. Treating every failure to open as damage would discard an intact replica.
- Setting a store aside has a trap: if all founders do it at once, each confirms to the others that the shard has no
  history, and it restarts empty and issues its names again. A replacement store is therefore marked, and its node founds
  no initial shard. With all three stores damaged, the cluster stayed unavailable, as intended.
- `fallocate` is off, because a power loss could leave a zeroed log tail, which reads as damage. This is reasoned only:
  no power loss was tested.

## A planted bug that the process tests missed

Reporting a batch as durable before writing it did not fail the test that makes log writes fail under load. The likely
reason is that the process exits before the false reply leaves it. `batch_is_in_the_log_file_before_it_is_reported_durable`
now catches that bug. No test here would catch a missing sync, because a killed process keeps its page cache.

## The log was replaced

[Preallocated segments](segmented-log.md) now hold the log. The RocksDB log writer took 8% of
a core at peak load, with one sync in the cluster per 40 messages. At 15,000 messages/s there was one per 6 to 11.
