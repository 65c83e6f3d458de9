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

A [cut](scheduled-cuts.md) gives each group a position: a term, an index and a *marker*, which is a later entry of that term with the cut's random ID. **Invariant:** a log that contains both positions has the same entries between them as every
other, so the rows at the first and those entries' writes equal the rows at the second. A thread coalesces them in the write buffer's type, 4 MiB at a time.

Trace: node 1 leads at the cut (5, 100), and retains its log from there. Node 2 takes over, and the next cut is (6, 900). Node 2 has truncated up to 300, so the command reads
from node 1, now a follower. If that fails too, the attempt fails, and the next takes an image of this group alone.

- A replica retains its log for 2 minutes after a feed's latest request, within the limits for a lagging follower: 1 GiB, and less as the disk fills. The command renews that while it reads images or waits for a shard. A node's restart ends it.
- A term includes the history of a forced recovery. The checkpoint also has the restore generations and a founder's first boot ID, so another cluster is refused.
- After a failure, the command waits until every leader answers before it schedules again, so an unavailable shard causes no holds.
- Reads have one audit record an hour for each token.

### Rolled-back disks

A position was first only a term and an index. If all running replicas restart from earlier copies of their disks, with or without `cluster vouch`, their leader reuses both.
Trace: the disks are copied in term 5, a cut is at (6, 100), and the copies are restored. The new term 6 passes index 100, and its later writes would be added to the lost history's rows.

| Option | Outcome |
|---|---|
| A hash of the entry at the position | Reasoned only. That entry is often empty, and so equal in both histories. |
| A vouch skips terms | Reasoned only. A rollback of every disk needs no vouch. |
| The holder's boot ID | Reasoned only. Every restart of a leader would cost an image. |
| A marker entry for each capture | Built. It deletes an empty range, so it needs no table. A replica checks both positions' markers, and a mismatch takes an image. |

## Measurements

The setup is that of [scheduled cuts](scheduled-cuts.md#measurements), with periods of 14 s alternating in each of two runs. The command restarted four times in each, and took one set of images.

| | With the backup | Without |
|---|---|---|
| Nodes' cores | 3.6, 3.5, 3.8, 3.8; 3.5, 3.9, 3.3, 3.8 | 3.7, 4.2, 3.8; 3.5, 3.6, 3.5 |
| Bytes transferred for each trade | 0.8 to 1.3 KB, and 2.4 KB in one period after the images | |
| The command's cores | 0.01 to 0.02, and 0.13 in one period | |

The logs took 28 KB for each trade over all replicas. A recount of each directory whose output was kept found no mismatch.

Other work saturated that machine. All four runs with a backup had spells of overload with a p99 above 7 s, and one shorter run without it had none. A quiet machine of 32 cores had none either:
`lifecycle --rate 3000 --duration 20 --seed 7`, 80 shards on 9 nodes, a backup token, automatic placement on, and alternating runs of the build at 38ce36ff, which had no markers.

| | Without the backup | With it |
|---|---|---|
| Median, ms | 19.8, 21.0, 17.9 | 19.6, 20.1, 18.4 |
| p99, ms | 59.5, 62.1, 54.2 | 61.1, 57.9, 56.2 |
| Worst p99, ms | 72, 83, 62 | 77, 68, 81 |
| Nodes' CPU for each trade, ms | 3.43, 3.47, 3.34 | 3.44, 3.46, 3.36 |
| Largest lag, sampled each second, s | | 1.5, 1.5, 1.5 |

The backup began before the load, so this excludes a large first copy, and it ran on the same machine, so its holds were short. The cause of the spells remains unknown.
One candidate was removed without a measurement: a reader's thread held the log's index lock during each file read, so its preemption stalled every commit of the node.

The simulator compares an image and its changes with a later image under faults: 2,630 comparisons in 272 seeds agreed.
