# Isolation in the simulator

## Problem

Every stall that one component caused for others had been found on real processes, where a run takes minutes and its figure varies with the machine. The simulator could not see any of them:
computation took no time in it, and links had no bandwidth. So twelve of thirteen control loops could be disabled without failing a test.

## What takes time

| Option for a thread's time; only the last was built | Verdict |
|---|---|
| The real CPU time of each turn | Not reproducible, and it measures the in-memory store. |
| Count at the host's boundaries only: executions, packets, writes | A sweep shows up only when its batch is applied. It would run at infinite speed until the pipeline is full, so every batch would have the largest size. |
| The time that slices report | Blind to work outside any budget, which was the first cause of the stalls. |
| The kernel's running estimate of all its work, plus packets, requests and applied rows | Built. Every row that is read or written adds to the estimate, in a slice or not. |

The scheduler budgets by the same estimate, so these runs cannot find work that the estimate misses, or a wrong constant in it. Only `vatwork bench noisy-neighbor` can.

A node has one thread for the shard that it leads and the two that it follows, as on the smallest machines. A turn's packets and responses leave at its end. Each link is a queue of 2.5 Gbit/s.
Native guests ignored the kernel's requests to yield, and had constant fuel. These guests yield and trap where the sandbox would.

One module interprets scripts, so an offence is a few lines of data. Eight bystanders call every 2 ms whatever the answers, from before the offence's first step until 500 ms after its last.

## The bound

It was fixed before the first run: five times the slowest quiet call, for every single call. That call crosses shards and takes about 8.5 ms, so the limit is about 42 ms.

A factor for each bystander was rejected. A local call takes 3 ms, and a saturated thread adds a turn of 1 to 2 ms at each of its four steps, with perfect fairness. The mildest offence,
a component that only computes, costs a call between shards 21 to 25 ms. A percentile was rejected because a stall of 100 ms is under 1% of a run's calls.

A system could also pass by never running the offender. So each stage of an offence must complete within 10 s, and no leader may change.
A unit test adds a caller that does depend on the offender, and requires the report to name it.

## Results

The slowest bystander's call in ms, as the mechanisms arrived: six seeds each, and twelve in the last column. "r" means that bystanders were also refused. The first column already has
the scheduler, shared values and batching, so it is not the state of version 1. Each column includes the other changes of its time, so these are not ablations.

| Offence | First run | Flow windows | Owned settlements | Admission, bulk pacing, timer tasks | Frame tasks, held lanes, output turn |
|---|---|---|---|---|---|
| `expensive-deliveries` | 25 | 25 | 25 | 25 | 20 |
| `flood` | 218 | 44 | 42 | 44 | 36 |
| `broadcast` | 48 | 48 | 45 | 51 | 41 |
| `batch` | 40 r | 42 r | 41 r | 42 | 36 |
| `blob-messages` | 137 | 34 | 34 | 26 | 24 |
| `blob-writes` | 28 | 28 | 28 | 23 | 22 |
| `blob-writes-on-slow-links` | 179 | 179 | 192 | 77 | **77** |
| `large-transaction` | 173 | 173 | 174 | 48 | **44** |
| `large-results` | 162 | 43 | 43 | 23 | 23 |
| `shared-result` | 29 | 22 | 22 | 22 | 19 |
| `hub-upgrade` | 41 | 40 | 41 | 38 | 33 |
| `shared-promise-upgrade` | 147 | 145 | 41 | 37 | 33 |
| `hub-upgrade-under-flood` | 31 | 33 | 39 | 39 | 29 |
| `spawn-tree` | 66 | 66 | 68 | 72 | **58** |
| `timers` | 171 | 172 | 174 | 44 | 36 |
| `termination` | 558 | 550 | 539 | 74 | 39 |
| `dropped-collection` | | | 650 | 74 | 39 |
| `hub-termination` | | | 49 | 51 | 38 |
| `dead-letters` | | | 40 | 38 | 37 |
| `looping-start` | 22 | 24 | 24 | 24 | 18 |
| `overloaded-hub` | 1,000 r | 1,000 r | 1,000 r | 24 | 22 |

Two mistakes are worth keeping. All blobs had equal bytes until the fourth column, and the kernel stores equal bodies once. And the stall of `termination` was first blamed on a long
clean-up step, without evidence. It came from the set-up, and the longest turn was 12 ms. Each report now names that turn.

## A turn for outputs

With the large stalls gone, nine offences missed the bound in some seed, only for calls between shards. Such a call takes three commits. At each hop of each, a packet waited for the turn that was running,
and then for the slices of the turn that handled it, because outputs leave when a turn ends.

After a turn that used its whole foreground budget, a turn whose replication step has outputs now ends there. By itself, on six seeds:

| Offence | Without | With |
|---|---|---|
| `expensive-deliveries` | 25 | 19 |
| `hub-upgrade` | 38 | 34 |
| `hub-termination` | 51 | 36 |
| `spawn-tree` | 72 | 51 |
| `termination` | 74 | 42 |
| `flood` | 44 | 45 |
| `blob-messages` | 26 | 33 |

That version still proposed in the short turn, which gives inbox rows to messages that the next slice would have delivered without any. The final one does not.

Its cost on real nodes is not settled. Seven alternating pairs of a saturated `bench hub`, with the first version in a development build, on 26 cores at a load near 100:
21,700 calls/s with it (17,100 to 24,300) and 24,000 without (17,600 to 31,400), lower in five pairs. CPU time for each call was 28.8 against 28.2 µs.

## What still fails

No run of the last column had a refusal, an election or an unfinished offence. CI asserts three seeds of every offence except these:

| Offence | Seeds that pass | Cause |
|---|---|---|
| `blob-writes-on-slow-links` | 4 of 12: all at 300 Mbit/s, none at 100 | Threads are idle. Each of a call's commits waits for the bulk data ahead of it on the link. |
| `spawn-tree` | 1 of 12 | Calls between shards, while all four nodes are saturated with turns of about 4 ms. Not traced further. |
| `large-transaction` | 8 of 12 | A delivery commits in one step: 45 ms for bystanders with 30,000 writes, and 151 ms with 120,000, a variation that was added after the table above. |

With `--scale 8` and one seed, `hub-upgrade` and `shared-promise-upgrade` have 176,000 waiters and miss the bound too, at 46 and 43 ms. The other offences that CI asserts pass there.

The scenarios have no session that waits instead of shedding load, no two offences at once, and no faults. They do not bound memory, or the pause of a component whose own `start` loops.
