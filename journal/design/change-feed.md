# The change feed of a continuous backup

## Problem

A full copy takes tens of seconds, and an archive must be at most 5 s old, across failovers and restarts of the command.

| Option | Outcome |
|---|---|
| The leader tracks changed keys | Reasoned only. It costs every write, and a failover loses it. |
| Ship RocksDB's files | Reasoned only. They differ between replicas, mix shards, and lag the write buffers. |
| Ship raw log entries | Most rows are short-lived: coalescing left about an eighth of the bytes read, counting an entry as at least 256. |
| Coalesce the log between two cuts on the node | Built. |

## Protocol

A [cut](scheduled-cuts.md) gives each group a position: a term and an index. **Invariant:** a log that contains both positions has the same entries between them as every
other, so the rows at the first and those entries' writes equal the rows at the second. A thread coalesces them in the write buffer's type, 4 MiB at a time.

Trace: node 1 leads at the cut (5, 100), and retains its log from there. Node 2 takes over, and the next cut is (6, 900). Node 2 has truncated up to 300, so the command reads
from node 1, now a follower. If that fails too, the attempt fails, and the next takes an image of this group alone.

- A replica retains its log for 2 minutes after a feed's latest request, within the limits for a lagging follower: 1 GiB, and less as the disk fills. The command renews that while it reads images or waits for a shard. A node's restart ends it.
- A term includes the history of a forced recovery. The checkpoint also has the restore generations and a founder's first boot ID, so another cluster is refused.
- After a failure, the command waits until every leader answers before it schedules again, so an unavailable shard causes no holds.
- Reads have one audit record an hour for each token.

A position does not identify an entry if an operator vouches for a rolled-back disk and its leader reuses the term. By reasoning, that is not detected, and it has no test; start a new directory afterwards.

## Measurements

The setup is that of [scheduled cuts](scheduled-cuts.md#measurements), with periods of 14 s alternating in each of two runs. The command restarted four times in each, and took one set of images.

| | With the backup | Without |
|---|---|---|
| Nodes' cores | 3.6, 3.5, 3.8, 3.8; 3.5, 3.9, 3.3, 3.8 | 3.7, 4.2, 3.8; 3.5, 3.6, 3.5 |
| Bytes transferred for each trade | 0.8 to 1.3 KB, and 2.4 KB in one period after the images | |
| The command's cores | 0.01 to 0.02, and 0.13 in one period | |

The logs took 28 KB for each trade over all replicas. A recount of each directory whose output was kept found no mismatch.

**The effect on trades' p99 was not established.** Other work saturated the machine, and the median varied from 22 to 800 ms. All four runs with a backup had spells
of overload with a p99 above 7 s, which began with it running and often continued without it. One shorter run without a backup, at a median near 50 ms, had none.

The simulator compares an image and its changes with a later image under faults: 2,630 comparisons in 272 seeds agreed.
