# A termination delays the shard that its waiters have moved to

Open. On 80 machines, `settlement` with automatic placement ends by terminating ten contracts, each with about 200 waiters of about 80 watches. Other calls to those markets then took up to 2.8 s, against 0.14 s spread and 0.25 s with `near`.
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

## Options, none of them built

| Option | Cost |
|---|---|
| All flushes of a shard share one round trip to each former host and holder | A flush may only use a round trip that began after it, so this changes the ordering protocol. |
| All flushes of a shard have one share of its thread | Proofs arrive later. The groups are handled with their frames, outside the flush's task. |
| Admission ignores a backlog that flushes have caused | It leaves the burst, and can miss a real overload. |

Test: `expected_failure_of_termination_whose_waiters_have_moved`. It counts the items, and shows neither the CPU time nor the refusals.
