# A termination delays the shard that its waiters have moved to

**Open.** The changes below removed most of the estimated work in a kernel test, and we closed the issue on that alone. That was wrong: on 80 machines, `43ed1bef` still stalled calls for 2.6 and 9.7 s.

On 80 machines, `settlement` with automatic placement ends by terminating ten contracts, each with about 200 waiters of about 80 watches. Other calls to those markets then took up to 2.8 s, against 0.14 s spread and 0.25 s with `near`.
[Grouping the probes](../design/moves.md) did not cure it. The delay has two parts.

## A burst of 0.4 to 0.8 s

Each waiter flushes all its watches before it gets a proof. Spread waiters do that in 80 threads, and the waiters of a market in one. A waiter that has not moved shares the round trips of its probes in its own shard, and sends nothing for a private proof.
A moved one sends every watch to its former host, even for a private proof. Its group makes a round trip from there to each holder, one of which is the market's own shard.

| Items until 40 waiters have the proof and the rejection, in a kernel test | Never moved | Moved |
|---|---|---|
| 20 watches each, and a shared proof | 162 | 575 |
| 40 watches each, and a shared proof | 162 | 609 |
| 40 watches each, and a private proof | 4 | 289 |

The last two rows are from a variant in which the contracts had moved too. The items grow with the waiters, and their contents with the watches. On 5 local nodes at scale 0.08, with 89% of the messages local, one termination added about 170 ms to one worker. Its 278 samples had no hot function: 27% were in RocksDB, and the rest in
maps, copying, decoding and the kernel. They lack callers, so **the flushes' share of the burst is not measured.**

## Refusals and back-off, up to 2 s more

| Run on 80 machines | Refusals for overload after the first termination | Slowest call, ms |
|---|---|---|
| `near` | 0 | 247 |
| Automatic, single probes | 0 | 651 |
| Automatic, single probes | 42, by one node | 1,926 |
| Automatic, groups | 54, by one node | 1,979 |
| Automatic, groups, every trade across markets | 4,524, as the generators count them | 2,835 |

In the fourth run, no worker was saturated after 1.1 s. The node that had refused calls was almost idle from then on, and still received calls and delivered messages at 1.7 and 2.5 s, although the load had ended at 0.6 s.
So the slowest calls waited in the client. The benchmark doubles its delay with each refusal, up to 1 s, and counts that as latency. That explains the tail, but no single call was traced, and the cause of the refusals was not recorded.

## Not the cause

- Repeated probes: in the kernel test, twice the watches take about the same items.
- A flush that waits for a timer: the variant ends within 17 rounds.

## The cause

Counting items was a wrong guess. The work of the market's shard showed the cause at once. A kernel test had 200 waiters of 80 watches from 40 former hosts, and an empty cache, as after an idle period.

| Estimated work of the market's shard, ms | Never moved | Moved | Bytes in all frames, moved |
|---|---|---|---|
| Private proof, before | 92 | 183 | 554,000 |
| With one query for each former host | 92 | 96 | 24,000 |
| And without reading the promises of unserved watchers | 28 | 32 | 26,000 |
| Shared proof, before | 225 | 162 | 1,769,000 |
| With both changes, and without the groups' round trip to the market | 179 | 148 | 1,086,000 |

Each row is one deterministic run. The two "before" rows emulate the old probes with a temporary switch in the new code, and include its queries. The thread's CPU time was within a factor of 2 of the estimate, on a loaded machine.

The contracts of `settlement` use only the resolvers of private calls, by their source code, so their proofs are private. A waiter that has not moved then sends nothing. A moved one read the proxy of each watch, and sent
them all to its former host. For a shared proof it always was cheaper than one that has not moved, although it sends more items, because its former host examines the records.

| Option | Verdict |
|---|---|
| One query to each shard with records, answered behind its outcomes and with its settled promises that are still queued | Built, in `ordering/record_queries.rs`. A private proof implies that its results are in their records, so only the way from there is left to flush. |
| A group leaves behind its own shard's results, which counts as the round trip to that shard | Built. Any item that leaves a holder after the flush has begun proves as much as a round trip. |
| The index of watches reads a promise only for a join that has a result | Built. It halves the reads of every first flush, moved or not. |
| All flushes of a shard share one item for each former host | Not built. It would make a waiter wait for another one's holders, unless the groups stayed separate inside the item, which saves nothing. |
| All flushes of a shard have one share of its thread, or admission ignores their backlog | Not built. Both leave the work. |

Tests: `termination_costs_the_shard_of_its_waiters_little_more_if_they_have_moved_there` and `frames_of_a_private_proof_do_not_grow_with_the_watches_of_moved_waiters`.
The [order oracle](../design/order-oracle.md) passed 4,000 seeds with moves. Directed tests fail if the answer skips the flow queues, lists nothing, or ignores a long settlement queue, and if a group skips its own shard's flow queues.
