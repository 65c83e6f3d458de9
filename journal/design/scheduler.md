# One scheduler

## The problem

A turn of a component was one delivery, whatever it cost. So a component with deliveries of 0.5 ms left about 1% of a shard to one with deliveries of 5 µs.
Every other kind of work was polled in each slice, most with a budget of its own. Three lengths of slice, two backlog flags, a short turn and two counts of full slices
connected the kernel to its worker, and none of them knew about bytes. They had bought [real latency](upgrade-tail-latency.md) and [throughput](row-pipeline.md).

## Design

| Element | Replaces | Alternative |
|---|---|---|
| Tasks with an owner and a class, in steps of 0.2 ms | A list of calls, each with its budget | |
| Fair queuing by virtual time | Round robin by turns, and one background turn in eight | Deficit round robin, which was the plan. It was only reasoned about: a step's cost is known afterwards and varies a thousandfold, and a new caller would wait for a whole round. |
| A turn of 1.5 ms of foreground and 0.5 ms of background work, each shared between the shards | The flags, the three slice lengths and the short turn | One queue of shards for both. A call would wait for its shard's share of background work. |
| A batch is proposed when a caller may wait for it, or when it holds 3 ms of work. Background entries do not count toward a caller's pipeline depth. | Counts of full slices | |
| A window of 512 KiB of unapplied bytes for each spawn tree | Only the shard's pause at 32 MiB | Charging bytes as time does not suffice, because an owner that is alone gets all the time. |
| A step frees its own garbage from memory | A shared durable queue for all of it | Letting each step pop as many entries as it pushes makes bystanders free an offender's pages. |
| Frames beyond 0.4 ms between two slices wait for a task of their source | Applying every frame on arrival | Queueing all frames would add a step to every message between shards. |

Stall detection no longer numbers rounds. It samples the longest wait of a foreground task, in steps.

## What each element gains

Each row disables one element, or compares with the code before it. Times are simulated. The tests are in `crates/kernel/tests/kernel/fair_shares.rs`.

| Element | Measure | With | Without |
|---|---|---|---|
| Charging time instead of turns | A cheap component's share beside an expensive one | 40 to 65% (the test's bounds) | 9% |
| | Rounds to deliver 2,000 cheap messages beside another sender's expensive ones | 34 | 223 |
| | Slowest bystander in `expensive-deliveries`; `termination`, two seeds, ms | 23, 21; 74, 47 | 509, 23; 416, 197 |
| Write windows | Writes of 100 KB that precede a bystander's commit while none commits | At most 10 | All 400 |
| | Slowest bystander in `blob-writes`, ms | 23, 22 | 29, 29 |
| Timers in their components' tasks | Another's 20,000 earlier timers that fire first | Under 15,000 | All |
| Pages of garbage end on time | Longest slice, for 64 rows of 100 names, ms | Under 4 | 30 |
| Queued frames | Messages applied in one burst from 12 shards | 1,500 | All 3,600 |

Queued frames changed no figure of six isolation offences, which have too few shards for such a burst. Holding background batches, and freeing garbage from memory, were not measured alone.

`vatwork bench settlement --scale 0.3 --rate 10000 --duration 5`, on three local nodes on tmpfs, beside builds that kept the machine's load at 30 to 40. Figures are the worst 1-second p99 in ms.
The later builds also have flows, shared values and batched frames, so **the gain is not the scheduler's alone**.

| Build | Bystanders | Hub's callers | Trades | Recovery, s | Clean-up, s |
|---|---|---|---|---|---|
| `03f9dcb` | 30; 24 | 29; 29 | 82; 55 | 1.14; 1.09 | 6.1; 5.9 |
| `2e05356`, with the old sweeper | 18; 7 | 16; 8 | 56; 22 | 1.41; 1.21 | 6.2; 6.0 |

At `d570b96`, the load was 70 to 90, and no latency meant anything. The clean-up took 10.0 and 6.5 s, against 14.1 and 28.9 s. In one run each of
`noisy-neighbor --scale 0.25 --rate 3000`, the bystanders' worst p99 was 361 ms (56 while quiet) with no refusal, against 10,574 ms (24) with 87,618.

`vatwork-shard-bench` at `57cf3df` against `03f9dcb`, in µs a message over four runs: `call` 12.2-12.9 against 10.5-13.7, `hub` 7.9-8.3 against 7.7-7.9, and `chain` 32-39 against 34-40.
So the scheduler costs about 0.3 µs a step, which only `hub` resolves.

## The length of a turn

A call waits for about four turns on each shard that it crosses. The slowest bystander in ms, over three seeds of `vatwork-sim --isolation` at `2e05356`:

| Foreground + background, µs | `expensive-deliveries` | `flood` | `hub-upgrade` | `spawn-tree` |
|---|---|---|---|---|
| **1,500 + 500** | 26 | 43 | 40 | 66 |
| 750 + 250 | 20 | 27 | 35 | 49 |
| 375 + 125 | 17 | 28 | 31 | 36 |

But a turn has a cost that the simulator omits. `bench call --concurrency 1000`, with three nodes and the generator on one core of a machine at a load of 70 to 100:

| Build | Calls/s, in thousands | Median |
|---|---|---|
| `03f9dcb` | 40, 42, 44, 45, 38, 37, 42, 48 | 42 |
| `57cf3df`: only the kernel's part | 40, 46 | |
| 3,000 + 1,000 | 56, 44, 37 | 44 |
| **1,500 + 500** | 32, 28, 26, 35, 43, 43, 42, 36 | 36 |
| 750 + 250 | 31, 21, 34 | 31 |
| `d570b96`, with the new admission; `03f9dcb` in alternation | 42, 41, 36, 43; 50, 51, 43, 43 | 42; 46 |

One build varies by ±25% there, and the builds after `57cf3df` also lack the saturation mode, which halved the pipeline depth. Still, shorter turns wrote more entries, and
**peak throughput on a single shared core is probably 10 to 15% below the old**. The old turn was up to 3 ms. 1.5 ms is a compromise, and deserves a measurement on real machines.

## Wrong guesses

- The first queue moved a returning member up to the current virtual time. Every task leaves and returns in its own step, so a cheap member lost its credit after each step of an
  expensive one. Stopping virtual time at the first member cured that, but let endless new members starve an old one. A member that returns before time has passed now keeps its position.
- A worker first gave each shard all that remained of the turn. Beside two saturated shards, a light shard's call then missed the next turn: it was waiting after 12 of 100 turns. Each due shard now gets an equal part.
- A batch that filled in the foreground part of a turn suppressed the background part, which would have cut its share from 25% to 14%.
- A page of 64 dropped rows seemed a bounded step, but a row can hold thousands of references.
- A task of its own seemed enough for a source's waiting frames. But one waiting frame sends all later ones to that task, which has one share among all busy components, while the 0.4 ms went unused
  and every timer waited. A burst from one shard took 70 rounds beside 100 busy components, and 4 beside one. Waiting frames now get the rest of the 0.4 ms when a slice begins.
  That also lets an upgrade that arrived during a failover precede the interrupted delivery again.
- Endless handovers in one simulator seed looked like a fault of the scheduler, and were [one of replication](simulation.md).

## Not built

- **Committing a large delivery in steps.** Large bodies are stored ahead of the commit, but 131,072 small operations are still one step. Spreading only the commit would not help, because the shard
  could seal no batch meanwhile, and each replica would apply one entry. It needs a durable journal of the rest, whose references the audit, backups and replacement would all have to count.
- **A larger share for an upgrade's `start`.** It would shorten the pause on a saturated shard, but a repeated, looping `start` would take that share from bystanders.
- **Timers by owner on disk.** Alarms are stored in order of time, so a timer still waits until the earlier ones have been read, though no longer until they have fired.
