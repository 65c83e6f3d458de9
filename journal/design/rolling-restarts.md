# Stalls in a rolling restart

## Problem

On real machines, 2 of 15 SIGTERM restarts stalled the benchmark for 1.0 and 1.4 s, starting at the exit. A wiped node
stalled it for 1.5 s, about 4.5 s after its start ([audit](audit.md)).

## A wrong guess

An HTTP client with a short timeout saw none of these stalls, so we suspected a missing route reset, which the Rust client
would cover with its 1 s timeout. But 25 restarts under `chain`, which has no upgrades, caused no stall: the slowest call
took 0.47 s. Under `settlement` the stalls appeared, and the logs of two showed a handover of 25 and 70 ms. Both fell in
the wave of upgrades. Deleting each node's compiled code at its restart caused more of them.

## Cause

The new leader had not compiled its modules.

- A shutdown handed over to the follower with the longest log. A follower starts to compile a module only when it is
  replicated, which is after the leader has compiled it, or when it starts without the code on disk.
- Only modules that a replica had when it opened postponed a failback. A wiped node gets all of its modules later, so it
  took its leaderships back after the usual 4 s.

## Change

Every module that a replica is compiling now counts. A node that is shutting down keeps serving while a peer in one of its
groups is compiling, for 15 s at most. Readiness depends on compilation only until a node is first ready: otherwise each
upgrade would make every node unready at once.

Choosing another successor instead of waiting was only reasoned about. After an upgrade, both followers are compiling.

## Figures

Five processes on one 32-core machine, `bench settlement --scale 0.02 --rate 500`. Other work kept the load average
between about 50 and 100, which slows the low-priority compiler and so lengthens the stalls. Before is d172551. Stalls are
those that the benchmark reports. The slowest call includes trades, which take many commits. No run had a violation.

| SIGTERM, then | Version | Restarts under load | Stalls, s | Slowest call, s |
|---|---|---|---|---|
| a start, and 4 s until the next | before | 15 | none | 1.05 |
| | before | 10 | 5.2 | 5.2 |
| | after | 8 | none | 1.17 |
| the same, with the compiled code deleted | before | 10 | 3.8, 9.4 | 9.4 |
| | before | 10 | 5.4 | 5.4 |
| | after | 6 | none | 0.85 |
| | after | 10 | none | 0.39 |
| a start with an empty disk, and 12 s until the next | before | 4 | 11.1, 4.6 | 11.1 |
| | before | 4 | 2.7 | 2.7 |
| | after | 4 | none | 0.94 |
| | after | 4 | none | 0.40 |

The two changes were not measured separately. The stalls of 11.1 and 2.7 s began about 5 s after the first wipe, when the
failback is due; those without a wipe began at a SIGTERM. The cost is a slower exit: up to 12 s in these runs.

## Remaining

A peer announces a compilation at its next tick, so an upgrade that commits within about 150 ms of the handover can still
stall its component. So can a crash during a compilation. The change was not rechecked on real machines.
