# Rollouts: stored by the control group, performed by clients

## Problem

Hundreds of upgrades must proceed in stages, stop when something is wrong, and survive the death of the command or of any node. An upgrade
is not idempotent: a second one starts another incarnation and rejects the component's promises again.

## Options

Only the last was built. The others were reasoned about.

| Option | Cost |
|---|---|
| The control group's leader performs the upgrades | It would continue without a command, but the controller would need sessions, resends and queries to every shard: a second client inside a sans-IO core. |
| One command holds a lease | A paused holder still sends its requests, so fencing is needed anyway. Resuming after a crash waits for the lease. |
| Commands claim single components | Two commands double the concurrency, and the claims of a dead one need a timeout. |
| **One cursor, and `expected_incarnation` as the fence** | A batch waits for its slowest upgrade, and nothing advances without a command. |

Every command derives the same batch from the cursor. Whoever loses the race gets `IncarnationMismatch`, and reads the component's history
to tell the rollout's upgrade from another one. The same path recovers a batch that was performed and never recorded. State changes carry a
revision, because a resent `Resume` would otherwise end a later halt.

## Late outcomes and the failure limit

Simulation seed 56869 at 5ebd915 ran a rollout past `max_failure_count`. One command's attempt on the canary failed, and the halt was
resumed. A second command's attempt on the same canary then succeeded, which began the soak while the next canary's batch was in flight.
That batch failed, but the limit was checked only in `Running`. It is now also checked in `Soaking`.

The trace showed a second fault, which the simulation's check does not detect: the success lowered `failed_count` but not
`accepted_failure_count`, so one later failure would have been accepted in advance. Both now decrease. The controller does not store which
failures were accepted, so if the replaced one was not, a resumed rollout halts one failure early rather than late.

## Counting traps

The first plan was to subtract a baseline from the component's total. A baseline read before the upgrade blames the new version for the old
one's last traps, which halts exactly the rollout that fixes them. One read afterwards misses the first traps, and under
`on_trap = suspend` the first is the only one. So the kernel keeps a second count, which the switch resets.

A check lists every component. One after each batch would read 375 × 6,000 summaries for 6,000 components, so the next check waits four
times as long as the quickest one took.

## Measurements

Release build, three local nodes, idle counters, one canary, no soak. Other work kept the 32 cores at a load average of 95-125, so these
are upper bounds. Seconds for the whole command, with the configurations alternating:

| Components | Concurrency | Runs |
|---|---|---|
| 300 | 1 | 7.3, 9.9, 11.6 |
| 300 | 16 | 1.7, 2.0, 2.4 |
| 300 | 256 | 1.1, 1.2, 1.8 |
| 6,000 | 16 | 29.1, 35.8, 26.2 |
| 6,000 | 256 | 3.9, 6.0, 3.2 |

The time follows the number of batches. Each is a chain of at least five commits: the audit record for importing the `Admin`, the import,
the audit record for the upgrade, the upgrade, and the outcomes. The chain was not shortened, since the default soak alone takes 30 s.

## Dry runs

A dry run of 4,974 escrows took 16 s on three local nodes. The first suspect was the module: no component used it, so each shard deleted
it after every batch and replicated it again. A shard now keeps it for 1 s after a dry run. That removes the repeated writes, but two runs
on the loaded machine still took 11 and 15 s. The time is again the chain of commits in each batch.

On six 2-core machines under `settlement` at 8,000 messages/s, one run each. The bystanders' p99 between the runs was 22 to 29 ms.

| Concurrency | Duration | Bystanders' p99 | Their worst 1 s p99 |
|---|---|---|---|
| 16 | 13.8 s | 40 ms | 72 ms |
| 64 | 4.7 s | 41 ms | 46 ms |
| 256 | 1.9 s | 35 ms | 38 ms |

A small batch limits the damage of a faulty version, and a dry run does none, so its default is now 256.
