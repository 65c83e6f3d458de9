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
