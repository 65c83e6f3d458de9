# Shared values and bulk data

## Problem

A result of 200 KB with 5,000 waiters became 5,000 rows and 5,000 channel items. A message of 1 MB was one channel item, and a delivery with 30 MB of records was one commit.
Every later item or commit waited for all of it. [Bounded entries](bounded-entries.md) had kept heartbeats flowing, and no more.

## One row for each body

A body of 4 KiB or more becomes chunk rows with a count. The value keeps an empty body and one more slot, an `Identity` that names those rows.

| Option | Verdict |
|---|---|
| A reference-counted `Bytes` in `Value` | Saves memory only. Every row and item would still encode a copy. |
| A new enum in `Value` | Changes every stored message, promise and segment of version 1. |
| One more slot | Built. Old rows decode, and the code that retains, releases, sweeps and recounts slots needed almost no change. `Identity` is still 64 bytes. |
| An allocated ID | Shares an outcome, but not what a guest sends to many targets, because each send is a separate syscall. |
| A hash of the bytes | A component could learn from a delay whether another had sent the same bytes. |
| A hash of the bytes, and one of the producer | Built. A guest's bodies are hashed in the syscall, where it can yield. |

A client's message that stays in its shard has one use, and is never hashed. Rows of version 1 are shared when they are first copied or sent.

**Quotas count each use in full, as before.** Charging the producer once looks natural, but a caller that keeps its results would then fill its callee's quota.
It would also make a charge depend on what others hold.

## Sending once

| Option | Verdict |
|---|---|
| The receiver counts it like an object, and returns a decrement | The decrement can cross an item whose chunks the sender has omitted. |
| The receiver asks for what it lacks | A round trip, during which the channel stops or is no longer FIFO. |
| The sender begins and ends a *transfer*, as HPACK controls its peer's table | Built. |

A transfer ends as soon as the sender has no use left, which for an unshared body is the next item. If it keeps the body, it ends after 2 s without an item. Ending it
at the acknowledgement would repeat it in every round trip of a paced fan-out.

A stored segment only names its chunks, and frames are filled from the rows. Otherwise the sender's log would hold each body twice.
A replacement of a lost shard is given the chunks that the survivors believe it has, so they need no repair of their own.

**The price:** a body that arrives in several frames is written to the receiver's log, even if it is then delivered at once. A single item of that size used to avoid that.

## Spilling

Sharing does nothing for a delivery that writes 30 different records of 1 MB. Its commit is atomic, and precedes every later one in the log.

| Option | Verdict |
|---|---|
| Stage the whole transaction, commit a marker, and apply it in steps | Also covers many small rows. But it writes everything twice, and every count must be right between any two steps. |
| A write that moves a staged row to its key | Each replica would copy the 30 MB in one step. |
| Store the large bodies first, and commit their IDs | Built. |

The guest has finished and passed its quota by then, and its delivery stays parked like one that has yielded. Each body becomes an import in the component's
reference table, under a name that no syscall accepts, and a record holds that name as its last slot. So overwriting, upgrades, termination and `recount` treat it like any
reference. An import that no record holds is garbage, which is all that a crash leaves.

The simulator found one fault in that. The garbage task rotated postponed entries for ever if there were more than one step examines. It had not mattered while a parked delivery was always runnable.

## How much may be ahead of a commit

The scheduler's window of 512 KiB is 40 ms at 100 Mbit/s, and a call between shards has three commits. For steps that write 16 KiB or more, the window is now measured:
it grows while commits behind bulk data take at most 3 ms or 50% longer than the others. Small steps keep the fixed window, because a saturated hub's commits are slow for other
reasons, and it would have been held to 64 KiB a round trip.

The longest bystander's call in `vatwork-sim 0..8 --isolation blob-writes-on-slow-links`, whose limit is about 42 ms:

| | 300 Mbit/s | 100 Mbit/s |
|---|---|---|
| Fixed window, whole bodies spilled | 62 to 71 ms | 165 to 192 ms |
| Measured window, single chunks spilled | 34 to 39 ms | 69 to 77 ms |

**100 Mbit/s still misses the limit.** One chunk takes 5 ms there, and two can be in flight. The offender needs up to 1.7 times as long at 300 Mbit/s.
Bodies of 16 to 64 KB that are delivered within their shard are never written, so they never enlarge the window: such a stream took 776 ms instead of 236.

A wrong result on the way: the first run showed 21 MB crossing a link of 100 Mbit/s in 64 ms. The scenario's blobs were all equal, and so were the results of the benchmark
and of the audit. They now differ.

## Disk space

RocksDB drops deleted rows only in compactions, which writes trigger, so a burst's space stayed in use. A deletion does not tell its row's size, and counting deletions would
weigh a chunk like a resolver. The store samples 64 deleted keys of each table, and asks the files how much they hold under them. A table is compacted when its deletions have paused for 5 s and
take 32 MiB and a quarter of it. The pause keeps that compaction out of a retry storm.

## A rejoining replica

One acknowledgement let the leader read 16 appends of 256 KiB, with a system call for each entry: over 20,000 for small ones. It now reads 128 entries or 128 KiB between two steps,
through raft-rs's `LogTemporarilyUnavailable`. A reader thread would also hide a cold disk, and was not built. The gain on real nodes was not measured.

## Closed sessions

A session left its client's account when it closed with nothing queued, which included the time before another shard's first report. Holding the charge until the acknowledgement is not exact,
because the report can travel in a later frame. So each large message of a session is followed by a fence, and one byte stays charged until the fence's answer, which follows the report.
The same reading found a second leak: a total passed through 0 when a message became a dead letter. The session now leaves the account only after that step.

## Results

`bench noisy-neighbor --rate 3000` on three nodes of one shared machine. **Each row is one run, and the load average changed between them**, so only large differences mean anything.
Later rows also include the scheduler and flows. Cells are the bystanders' worst 1 s p99 in ms, and the offence's duration in s.

| Build | Load; data on | Quiet | `send-blobs` | `write-blobs` | `shared-result` | `large-results` | `amplifier` | Largest node, MB |
|---|---|---|---|---|---|---|---|---|
| Before | 39; disk | 23 | 9,084; 15 | 7,400; 1.6 | | 7,508; 11 | 11,338; 12 | 664 |
| Before | 99; tmpfs | 44 | | | 30,685; 31 | | | 476 |
| Sharing, without flows or a write window | about 40; disk | 114 | 21,227; 29 | | 3,937; 0.7 | | | 317 |
| With flow queues, the fixed window and spilling | 6; tmpfs | 5.9 | 19; 10 | 30; 0.8 | 29; 0.4 | 36; 6.0 | 54; 5.1 | 270 |
| With the measured window, uncached chunks and credit | 113; tmpfs | 45 | 95; 31 | 65; 1.7 | 58; 0.6 | 110; 22 | | 221 |

Sharing alone finishes a shared result 46 times sooner, and does nothing for distinct blobs. The first two rows refused 0 and 167,164 calls of bystanders, the third 286, and the last two none.

**Twice the quiet figure is not shown.** On the nearly idle machine it was 3 to 9 times, and the last build was never run on an idle one. With credit, the two components of `amplifier`
wait for each other, and moved 50 MB in 25 s.

Where the memory went, from one setting at a time on a build that peaked at 239 MB, of which about 40 are mapped files:

| Setting | Largest node, MB |
|---|---|
| jemalloc returns free pages at once, at the cost of a much slower offence | 175 |
| A block cache of 4 MiB instead of 48 | 209 |
| Memtables of 2 MiB instead of 16 | 216 |

So chunks are now read past the block cache, where they also displaced other components' rows.

The audit, before credit and before that change, on the busy machine: `shared-result` took 2 s and 8 MiB of disk. In `large-results` the longest call between shards took 180 ms, against 74 when quiet, and a node peaked at
176 MiB of memory and 1,283 MiB of disk, which fell to 173 within a minute. In `disk-reclamation` the peak of 484 MiB fell to 202 in the first minute and to 159 in the third.

A small value pays a length comparison when it is staged, and a look at its last slot when it is sent or delivered. Its instructions were not counted.

## Review

**A livelock.** A transfer's timeout began with its last chunk, but the item follows in its flow's next turn. With 200 backlogged flows at a latency of 50 ms, that turn came after more than 2 s, so the body was
released and sent again: 9 of 200 messages arrived in 50 s. The timeout now begins with the item. Sending the item in the turn of its last chunk would not have helped an outcome with several bodies.

**Garbage that never ran.** A tree's termination drops a parked delivery, and nothing examined what had been postponed for it. `pending_sweep_count` stayed above 0.

Sharing, the producer's hash, spilling, the refusal of a body's name, the garbage task's rest, the charge fence, the reclaimer and the read budget were each disabled, and each fails a test then.
The inlining for a migration did not, and now has one. The measured window and the inlining for unknown fields were not disabled.

Wrong suspicions:

- A chunk could be in the row cache, which its reads bypass. Nothing caches one.
- The bulk window could close for good. It is at least one step, and charges end when their batch is applied.
- A postponed append to one follower could skip the others. The `break` ends only that follower's loop.

With credit, `large-results` took 26 s instead of about 6 in one run of a debug build, and a node peaked at 118 MiB of memory and 195 MiB of disk, nearly all of it the log. The 1,283 MiB of disk above did not recur.

**Open:** a spilling delivery needs one of the shard's 8 slots for yielded deliveries, although it has no guest instance. So long deliveries can delay one that only exceeds the bulk window.
Committing it unspilled would let whoever fills the slots avoid the pacing.
