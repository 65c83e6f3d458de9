# The kernel's cost of a trade

## Problem

On 80 nodes at 1,000 trades/s, a trade of `vatwork bench lifecycle` took 19 ms of CPU, 65 packets and 25 syncs. A log entry costs about 700 µs over its replicas, and a
frame about 80. So the number of commits decides, then that of frames, and only then the rows.

## One trade alone

`crates/kernel/tests/kernel/trades/` has the same components as native guests. These counts come from a trace of every batch in that harness, before the changes below.
The hub and the client's session are in one shard, and the contract is in another.

| Escrows | Commits | Frames | Writes | Log bytes | Reads | Sequential commits until the result | Least commits, frames |
|---|---|---|---|---|---|---|---|
| Each in a further shard | 25 | 27 | 207 | 5,308 | 107 | 7 | 8, 14 |
| One beside the contract | 20 | 17 | 170 | 4,757 | 90 | 7 | 7, 9 |
| Both beside it | 7 | 5 | 106 | 3,634 | 68 | 5 | 5, 4 |

The least counts are the commits that the result waits for, and the frames that carry a message, a result, a proof, or an escrow's acknowledgement that the proof needs.
Under load everything else can share those. The second row divides as follows.

| Cause | Commits | Frames | Under load |
|---|---|---|---|
| The request, the spawn, the call, the lock, the decision and the result | 7 | 7 | Shared only by group commit |
| The acknowledgements of the exit, and the proof | 2 | 3 | **Each forced a commit** |
| The proof's handler, its acknowledgement, and the collection of the exit record | 3 | 1 | Lazy |
| The hub has passed an escrow's reference on: `Close`, `Leave` and `Release`, 10 s later | 8 | 6 | Lazy, and batched once a second |

Of its bytes, the contract's shard logs 3,320, the hub's 871 and the escrow's 566. The largest rows are the contract's layout stamps (679 with the harness's manifest)
and three versions of its row in `components` (539).

## Changes

The load is 3,000 trades through one hub, 2% of which reach their deadline: 333 a second on 4 shards, and 5,000 a second on 40. A round of slices, commits and frames takes 1 ms.
Each cell is before → after, for one trade. The harness is deterministic.

| Shards | Escrows | Commits | Frames | Writes | Log bytes |
|---|---|---|---|---|---|
| 4 | Anywhere | 6.72 → 5.58 | 9.3 → 8.4 | 125 → 120 | 4,300 → 4,204 |
| 4 | One beside the contract | 5.86 → 5.06 | 7.0 → 6.5 | 112 → 107 | 4,008 → 3,909 |
| 4 | Both beside it | 4.04 → 4.04 | 3.8 → 3.8 | 79 → 76 | 3,025 → 2,955 |
| 40 | Anywhere | 5.53 → 4.42 | 15.2 → 15.1 | 153 → 149 | 4,603 → 4,546 |
| 40 | One beside the contract | 4.58 → 3.78 | 10.4 → 10.3 | 133 → 128 | 4,278 → 4,206 |
| 40 | Both beside it | 2.06 → 2.06 | 4.2 → 4.2 | 92 → 88 | 3,440 → 3,368 |

**Shared commits** account for the commits and frames. A busy shard holds an exit's acknowledgement, a proof and a due lazy frame until its next batch, for at most twice
its mean interval between batches, and at most 50 ms. With Poisson arrivals 86% of them then need no commit. The price is a later proof: about two mean intervals, and 100 ms
at worst. A shard with fewer than 40 batches a second holds nothing. A fixed delay was rejected, because it would slow a client that terminates components one after another
on an idle cluster, and save nothing there.

**A smaller exit** accounts for 4 writes and 11 reads of every trade. The sweeper gets no job for a table whose live count is 0. A component that was spawned under this leader
and never had a dependency needs no scan of `dependencies`. A spawn caches the absence of six rows.

## On real processes

`bench lifecycle --nodes 30 --shards 30 --rate 400 --accounts 2000 --seed 5 --upgrade-interval 0` ran for 8 s, three times alternately, on 12 CPUs of a busy machine. Contracts
were spread over all shards. The build without these changes also had a change of overload refusals, and this load caused no overload.

| For each trade | Without | With |
|---|---|---|
| Packets | 56.5; 52.8; 51.1 | 47.7; 44.7; 45.7 |
| Syncs | 30.1; 27.2; 25.9 | 23.9; 21.7; 22.3 |
| Log bytes on three replicas | 29,287; 29,114; 29,011 | 28,526; 28,349; 28,395 |
| CPU, ms | 13.7; 16.4; 17.1 | 14.5; 16.6; 16.2 |
| Median, ms | 11.4; 20.6; 29.0 | 13.3; 24.9; 21.0 |
| A proof's median, ms | 4.6; 8.7; 13.8 | 30.7; 34.8; 34.8 |

Packets fell by 14% and syncs by 18%. The machine's load rose during the series, so the CPU time and the median show no difference either way.

## Not built

| Idea | Estimated gain | Why not |
|---|---|---|
| Send the proof behind the last message, if only its receiver's shard owes an acknowledgement | 2 frames, and the proof's delay | A proof would exist before its shard records it, and forwarded messages and calls both depend on that record. |
| Make the queries of a [flush of senders](timer-order.md) volatile | 3 of a timer's 4 commits | They would need their own retransmission, and proof that the answering shard still leads. A timer on three shards therefore still costs twice the packets of 0.3. |
| Derive a first incarnation's stamps from its module | Up to 14% of the bytes | An absent row already means format version 1. |
| A longer `lazy_commit_delay` | Under one commit at 1,000 trades/s on 80 shards | A busy shard rarely reaches the present 50 ms. |

## One hub

`bench lifecycle --nodes 9 --shards 9 --hubs 1 --concurrency 600` on 12 CPUs of a busy machine started 3,256 trades/s before these changes. The hub's thread was 77% busy,
which is 237 µs for each trade; 10,000 a second need 100. That thread also runs a ninth of the contracts and escrows, and follows two other shards.

| Part of the thread, inclusive | Share |
|---|---|
| Deliveries, with their syscalls and commits | 27% |
| Applying the write sets of three shards | 12% |
| Frames, of which reference trees are 2.5% | 9% |
| Encoding and proposing batches | 8% |
| Reads that miss the cache, within the above | 8% |

The profile is flat, and `ordering/` is about 5% of it, so no change here can close that gap. Most of the cost is per row, and a trade writes over 100.
