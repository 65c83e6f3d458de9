# A delivery that deposes every leader

The doubling described here [was later deleted](../bugs/large-commit-failovers.md), once no delivery ran on the heartbeats' thread.

## Problem

An audit sent one legal delivery, 120,000 map inserts, to two-core nodes on an overloaded machine. One step took 1 to 3 s on the thread that
also sends heartbeats. The leader was deposed before the entry committed, and the next leader ran the same saved message. Every shard held
elections for 90 s, until one attempt happened to be fast enough. The existing election back-off did not apply, because each term elected a leader.

`crates/host/tests/cluster/long_steps.rs` freezes each leader that runs the message. With a fixed timeout, the call had no result after 28 attempts
of 1 s. A worker thread has the same fault at a higher threshold, because its node stops sending after 3 s: no result after 36 attempts of 6 s.

## Options

| Option | Verdict |
|---|---|
| Shorter steps, or heartbeats from a thread of their own | Reasoned only. Both make the fault rarer, but a slow enough machine exceeds any fixed limit, and a blocked thread must still fail over. |
| A back-off for a group whose leaders keep changing | Reasoned only. Liveness is per node, and real crashes change leaders too. |
| The slow node asks for a longer timeout | Reasoned only. It needs a new message, and CPU time misses a step that waits for the disk. |
| Twice the observed silence | Reasoned only. It needs fewer attempts, but a few pauses of 5 s would make the next failover take 10 s. |
| Double one peer's timeout at each false suspicion | Chosen. It is local to the failure detector, and changes no format. |

A suspicion was false if the same boot ID is heard again within 24 s. A leader is deposed only by voters that timed out on it, so each failed attempt
raises their timeouts for it, and some leader is eventually given enough time. A crashed process never answers, and its successor has another boot ID,
so crashes and restarts raise nothing. The first two false suspicions are ignored, so that an occasional pause or partition changes no failover time.

## Figures

Simulated time until the call's result, over six seeds:

| Replicas | Step | Attempts | Seconds |
|---|---|---|---|
| 3 | 1 s | 10 | 8 |
| 3 | 3 s | 16 | 33 |
| 3 | 10 s | 19 | 106 |
| 3 | 20 s | 22 | 241 |
| 3 | 6 s, on a worker thread | 16 | 69 |
| 5 | 3 s | 19 to 25 | 29 to 40 |
| 5 | 10 s | 28 to 33 | 111 to 138 |

We first expected a step of 20 s to commit within 180 s. But leadership rotates, so every replica's timeout grows in turn, and the test's limit is now
derived from that: seven attempts for each replica.

On three real nodes throttled to a quarter of their speed, the delivery had not committed in 40 s. It now did within 21 s, in one run of a debug build.

## What remains

- Progress is certain but slow, and the other shards of these nodes fail over at each attempt. Bounding the step would remove that cost.
- A step of over 24 s still never commits.
- The detector cannot tell a long step from a pause or a partition. A process with three or more of those, each within 60 s of the last, is detected
  later if it then fails silently: after 1.5 s, 3 s and so on. A refused connection is still detected at once.
