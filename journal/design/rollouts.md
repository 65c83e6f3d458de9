# Rollouts: stored by the control group, driven beside its leader

## Problem

Hundreds of upgrades must proceed in stages, stop when something is wrong, and survive the death of the command or of any node. An upgrade
is not idempotent: a second one starts another incarnation and rejects the component's promises again.

Until 0.4 the command performed the steps. A killed pipeline left its canaries unobserved, the pipeline needed an operator token to import each
`Admin`, and HTTP and Python would each have needed their own driver.

## Who drives

| Option | Cost |
|---|---|
| The command, with one cursor and `expected_incarnation` as the fence (0.1 to 0.3) | The above. A batch also waits for its slowest upgrade, so one unavailable shard stopped all others. |
| One command holds a lease, or commands claim single components | A paused holder still sends its requests, so fencing is needed anyway. Nothing advances without a command. |
| The controller itself | It would need sessions, resends and queries to every shard: a second client inside a sans-IO core. |
| A component that holds the `Admin`s | It needs a search and statistics that components must not have, and a shard of its own that can fail. |
| **A client task in the node that leads the control group** | The simulator does not run it, and follows its protocol with two competing drivers instead. |

The gateway already had an in-process client for HTTP. The cluster map lists the active rollouts, so an idle cluster polls nothing.
A deposed leader's driver can overlap with its successor, and the old fence makes that harmless: whoever loses the race gets `IncarnationMismatch`, and reads
the component's history to tell the rollout's upgrade from another one. Commands carry a revision, because a resent `Resume` would otherwise end a later halt.

The driver has a token ID of its own, and the controller checks the starter's scope once. Acting as the starter was rejected: a token that expires after an hour
would stop the rollout, and its automatic rollback, at an arbitrary point.

A restored backup would continue its rollout by itself, although that release may be the reason for the restore. So a restore, a forced recovery and the
conversion from 0.3 *interrupt* it.

## No cursor

Outcomes are recorded by index, so the driver passes over a silent shard's targets. The cursor had also told a rollback which upgrades could be in flight.
`BeginBatch` now stores that before the requests, which costs one more commit for each batch. Cancelling the key in every pending target instead would take
6,000 commits to roll back three canaries. The same step is refused after an abort, which closes the race of [a batch that started after it](../bugs/batch-starts-after-abort.md).

A silent shard costs one timeout of 5 s, or none if the map shows it without a majority. One probe then stays outstanding, and no other request is sent.

## Irreversible releases

The driver does one dry run for each previous module, and refuses on its warnings. An option of the upgrade would save that run, but `UpgradeOptions` is part of
components' stored and declared types. The warnings depend only on the two modules, so one run is enough. An added field without `UnknownFields` counts too:
its warning does not start with `irreversible`, but the rollback is refused for every component that has used the field.

## Module tags

A tag must reach every spawn without a request. The cluster map already reaches every kernel, so it holds the tags. A new argument of `spawn` would have needed
every factory to be rebuilt. Instead a tag has the form of a `ModuleHash`, which existing factories store and pass on.

The tag moves after the last reachable target, so a halt in any stage leaves it unmoved. The driver then waits until each shard resolves the tag to the new
module, and searches that shard once more. A spawn resolves the tag at each attempt of its `start`, not on arrival, so a spawn that waits for its module is not missed.
Fetching the new module into every shard at the move was rejected: the shards that had the old one have just upgraded their components, and so have the new one.

An independent trial with 300 accounts found two defects in selecting by a tag alone:

- A release token was refused, because the plan lacked its labels. Adding `--label` selects every module with that label, and the token cannot read the tag's
  module for `--from`. The control group now adds the token's labels.
- After a rollback had restored 219 accounts, the next release upgraded "219 of 219" and exited with 0, while 81 stayed on the bad version. It is now refused, as after a halt.
  Selecting every module that the tag's rollouts have used was rejected: the bad version would become part of the baseline, and the target of a rollback.

## Shadow runs

`--shadow` runs both modules on a sampled event just before its delivery, in transactions that are dropped. Comparing with the real delivery instead would save one
execution, but that can yield, wait for disk space or start again, and its names differ. With a fork of the allocator for each, the two trials are issued the same
names, so their results, messages and writes compare byte for byte, and the real delivery sees no gap. A kernel test compares a sampled run with a plain one.

The first version answered the request when the run had ended. The client resends an unanswered request after 1 s, so each resend started another run, which
replaced the samples of the first: it reported none. Plain dry runs were repeated in the same way, unnoticed. The client now polls by a key, which also ends a run whose client has left.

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

## At 80 shards

Five local nodes with 80 shards of one replica, 300 accounts among 6,001 components, 190 calls/s with Zipf keys, and default options. One run each, on a loaded machine.

| Case | Result |
|---|---|
| A version that always fails, with `--rollback-on-halt` | Halted after 8 deliveries to 3 canaries, and restored them: 4.3 s |
| A version that is 38 times slower, likewise | Halted after 2 deliveries: 2.0 s |
| A version that adds a stored variant | Refused with nothing upgraded: 1.7 s |
| A good version with 9% errors | Completed in 64 s, of which 60 s are soaks |
| The same without soaks or traffic, and its rollback | 2.1 s and 1.5 s |
| A version that miscalculates one amount in 10, with `--shadow --soak 5s` | 53 of 582 samples differed |
| The control group's leader is killed with 16 shards, after the first stage | The second stage was upgraded 6 s later, and then every other reachable target, 237 in all. The last 63 followed the node's return |

## Measurements of the command as the driver (0.1)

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
