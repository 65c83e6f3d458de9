# Streams are stored in the home shard, and positions name a leader's epoch

## Problem

An event log that a component kept by hand leaked its waiters, ended with the component, and hung silently after a restore. A consumer needs each
committed event once, in order for each component, and a clear error when that is impossible.

**Invariant:** a shard's partition has each committed event of the components whose home it is, once and in the order of the appends, unless the
event is in a channel to the shard or has expired.

An escrow of shard 1 runs in shard 2, and moves to shard 3.

1. It appends event A. The delivery's commit puts A into the channel from 2 to 1.
2. The move stops the escrow, and waits for the acknowledgement of A, as for any message.
3. In shard 3 it appends B, which reaches shard 1 after A.
4. It terminates. Its proof waits for the acknowledgement of B.

## Where events are stored

These options were compared by reasoning. Only the chosen one was built.

| Option | Result |
|---|---|
| In the component's rows | Rejected. They end with it, and a consumer would have to find each component. |
| One shard for each stream | Rejected. Its thread limits the stream, and its outage stops every trade. |
| In the shard that runs the component | Rejected. After a move, each consumer would have to merge two partitions. |
| **In the component's home** | Chosen. An unmoved component sends no frame, and a moved one depends on its home already. |

A row holds one batch's events of one stream, up to 16 KiB, under the sequence number of the last one. All streams share the shard's numbers, so a
backup confirms one position for each shard.

## Positions

The first design had (generation, sequence), with the end of each earlier generation. That accepts a wrong position. A forced recovery commits a replica's
uncommitted entries, so it can continue a deposed leader's branch, which has other events under the same generation and numbers.
`position_of_another_branch_of_the_same_generation_is_refused` shows it.

A position is therefore the epoch and the number of the last event that it covers, like a term and an index in Raft. The partition keeps the last number of
each epoch that appended. A restore needs no bookkeeping, and a position survives any number of restores that contain it. A cluster's epochs start at a
random one of 2²⁸ numbers, so another cluster's positions are refused too.

A replacement keeps the stale replica's events, which may be their only copy. A position at their end would stay valid, and skip the lost events silently.
So the replacement spends one sequence number on a *gap*, at which each reader gets an error once. So does the home of a component
that is lost with another shard, because its last events may have been in transit.

## Limits

| Subject | Decision |
|---|---|
| Retention | Age is service time, so a clock's jump or an old backup expires nothing. For size, only the largest stream loses rows. Each stream keeps the position of its last deleted event, so only a reader that has missed one gets an error. |
| Names | A limit for the shard alone would let one module take all names, so each module name has its own. A name is free again once its events have expired. |
| Who appends | Any component. A capability for each stream would have to reach every spawned escrow. The kernel records the component and the module instead, and the consumer checks them. A component can thus flood another's stream. |
| Who reads | The kernel answers only an operator, and the gateway raises a granted token to one for that request. Without the check, any client token could send the shard's request itself. |
| Waiting | Each response takes a log entry, so polling 80 idle shards would cause hundreds of syncs a second. A leader holds up to 1,024 reads in memory, for 10 s at most. |
| Cluster version | No check is needed: this build never runs at a version below 4. |

## Wrong guesses

- **Credit bounds the events that wait for an unreachable home.** It only slows them: its overdraft lets a backlog grow with the root of the time. With 1 MiB of
  credit, 717 events of 10 kB committed in 20 s. Queued events now count toward the storage quota, as messages do. With a quota of 2 MiB, 256 committed.
- **An event is like a log record.** A delivery that appended and made a tail call was rejected as having had no effect, so its caller could repeat a payment.
  It now counts as an effect, also in a rollout's comparison of two modules.
- **A module's hash takes 32 bytes.** Its encoding is text. A binary one lowered an event with a body of 3 or 4 bytes from 85 to 52 bytes.

## Measurements

| Case | Result |
|---|---|
| 100 events in one batch, in a kernel test with 80 shards of which one is cut off | 3 more writes than none, and no frame. |
| 3 local nodes with 80 shards, 8 producers, 30,000 events/s of 100 bytes | The rate was held. Against the same calls without events, the nodes together used 4.7, −1.7 and 11.2 µs of CPU for each event: the machine's load of 130 on 32 cores hides the cost. |
| One Python consumer of those 390,000 events | 75,000 events/s, without a gap or a repetition. |
| 45 MB/s into one shard that retains 32 MiB, on tmpfs | At most 32.2 MiB in eight samples. |
| The simulator's `--streams --moves`, 600 seeds, and 300 with `--partial-data-loss` | No wrong event among 106,000, with 421 rewinds. Two seeds met the quota in a migration that appended, which the model did not expect. One found that a discarded image left its postponed garbage queued. |

## Not solved

Two tables only grow: by one row for each leadership that appends, and one for each name whose events have expired.
