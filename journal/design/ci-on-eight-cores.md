# CI on eight cores

## Problem

`.ci/run` was made for 32 cores, where it took 10 to 18 minutes. CI now has 8 cores and a limit of 90 minutes, and may start with empty caches.

| Work | Cost |
|---|---|
| RocksDB, the modules and the release build | 89 CPU-minutes, measured |
| The tests' build and Clippy | 75 CPU-minutes, measured |
| Releases 0.1 to 0.3 | 55 CPU-minutes, measured after the change below. Each took a whole release build before |
| The large model checks | 32 CPU-minutes, as recorded earlier |
| The audit | 59 minutes in series, so 30 with two jobs, by `audit/timings.txt` |
| The reproductions | 169 minutes in series, so about 20 with ten at a time, by the same file |

With `make test`, that is an estimated 100 minutes or more. No whole run of that form was tried on 8 cores.

## Options

- **More scripts at a time.** They would starve each other's nodes, and a fault test's limits must not be raised.
- **Cheaper builds of earlier releases.** Done: they share their dependencies, and have no LTO. It is not enough.
- **Leave the real-process fault tests to a larger machine.** Chosen. Below 16 cores, `.ci/run` omits the audit, the reproductions and the large model checks, and says so.
  No test, limit or seed has changed, and `.ci/full` runs all of them on any machine.

With its builds done, the short form took 26 minutes on 8 cores beside other work, of which the simulated tests took 15. The builds should add about 20. A cold run was not timed.

The cost is that CI no longer notices a regression which only a script shows. So a change to the product needs a run of them on a machine with 16 cores or more.

## The question for the large machine

Do the audit, the switch from 0.4 and the reproductions still hold after the fixes of 0.5, and do the scripts that first showed the bugs hold now? One machine with 32 cores answers it.

| Run | Result |
|---|---|
| 3f3d6abe | The audit had one failed scenario, and 5 of 547 reproductions failed. One was a regression that filled a disk; [the others](../bugs/changed-tests-of-0.5.md) were outdated tests. |
| 91c86b0a | The audit checked 265,202 operations under 478 faults, and the switch from 0.4, without a violation. 568 of 569 reproductions passed; [the other](../bugs/long-chain-holds-timers.md) is an open regression. |

On 91c86b0a the three scripts of other shards' data on full disks held. In that of a repair that does not fit, no node exited in 220 s; it gave no verdict, because it expects the repair to end.
The large model checks were not run. Their sources are unchanged.
