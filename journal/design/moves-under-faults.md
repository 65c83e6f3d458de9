# Moves under faults

## Problem

A [move](moves.md) divides a component among four shards: its home, the source, the destination and each member of its tree. Any of them can fail
over, be restored or be lost at any step. The recount, the quotas, the termination of trees and `replace-shards` all assumed that an ID names the host.

## Oracles

A move must be invisible, so the existing oracles needed no new rule: the random guest, the [order oracle](order-oracle.md), the simulator's model and the
checker know no shards. Each test got a further case in which a generator of its own requests moves. The old seeds choose what they chose before.

The recount has the invariants that guests cannot see: one host, every open route names it, every shard with a route is in the tree, no message
to a promise stays in a former host. At quiescence no route is held, and no held message or row of a transfer remains.

| For an image in transit | Verdict |
|---|---|
| Run both kernels on an overlay until it has arrived, and recount that | Reasoned only. The recount would trust the code that it checks, and hold the image in memory. |
| Recount the split rows exactly | Reasoned only. It repeats the importer. |
| Treat the component as terminated: its imports, resolvers, bodies and charges count, and its own entries do not | Built. The entries are checked again after the handover. |

| Found by | Frequency | Bug |
|---|---|---|
| Random guest | 7 of 40 seeds | A host panicked on an object that had been abandoned in another shard, because it had no count of it. Such an object now gets a row without a parent. |
| Both kernel tests | Most seeds | A probe returned to the home, and a retried call settled a remote record locally. Directed tests found both at the same time. |
| Simulator | 8 of 300 | A query read a partly exported or imported component: a panic, or an empty log. |
| Random loss of shards | 8 of 1,200 | `Leave` goes by way of the host and `Register` to the home, so one overtook the other and a count leaked. The home now has such a release repeated behind the `Register`. |
| The same | 1 of 200 | A replacement got a reference through a pair that was still open, and so without a route. It would have sent a live component's message to the home. The plan now gives it the route. |
| The same | 1 of 80 | A lost shard had passed a message on, but not acknowledged it. Its promise was rejected although a survivor had the resolver. The plan now counts the resolvers. |
| Simulator's leak check | 1 of 1,000 | Two dead letters belonged to a lost component, where nobody could list them. That was a second bug's symptom: one export reorders a promise's queue, and a concurrent one then left its messages behind. |

No guest had noticed those messages in 1,400 seeds, since the former host still forwards them. As an invariant of the recount, the bug failed 3 seeds of 100.

On real processes, the audit's `moves` passed with 40 moves and 20 faults, each during a move. `resize` passed the checker with 6 faults and 194 moves, while three nodes became
six and three again. That was one run each. The first `resize` never began to measure: the benchmark waits for an idle cluster, and the audit's own clients were running.

## Charges

A shard outside a component's tree knows only its home, so one shard's charges can take two paths, and a decrease can overtake its increase.

| Option | Verdict |
|---|---|
| Always go by way of the home, and hold charges during a move | Reasoned only. An outage of the home would keep a moved component at its quota. |
| Send an early decrease round again | Reasoned only. It spins during a partition. |
| A signed sum. Any shard that is not the host passes a charge on | Built. It has the old encoding. |

Credit signals are hints, so only the home passes them on, and none can loop.

## Spawn trees

A member in transit is in no shard's scan. The destination ends it on arrival, and a shard confirms nothing while it has a held route. The source cannot
name the member once its first page has left, so this waits for unrelated moves too.

## Lost shards

The first rule was "lost unless the survivors have all its rows, stored or in transit". That is wrong for an image in a survivor's outbox: the lost
destination may have imported it, run its inbox and paid a third shard, without acknowledging it. So only a channel between two survivors counts.

| Lost | Result |
|---|---|
| A member | It registers again, and the home answers with the route. |
| The home | The replacement gets the route, and a pending monitor with its subscribers, or the exit bits if the proof exists. |
| The host | The home is told, and then acts as after an exit, but with a row in `lost_components` instead of exit bits. |
| The source, before its last page has arrived | The destination discards its rows, and then tells the home. |
| The destination, after the first page has left | The source finishes its export. The replacement discards the pages, and then tells the home. |

A route with "a version above every survivor's" was the first plan for a lost home. But a move that is past its hold finishes after the cut, and its release must win.

Partial rows are discarded by the exporter, with the shard itself as the destination. Terminating the component would have needed a sweeper that
tolerates events without lanes and notifications without watchers, and one mistake from a false proof.

### An export after the cut

A forced shard's query aborts the moves to it. But the shard asked for its replacement at the first conflict, and stopped repeating its queries, so one lost packet left a source unaware.

1. Shard 3 has the module and the keys, answers the hold, and is lost. Its query to the source, shard 2, is dropped.
2. Shard 1 reports a conflict, and `replace-shards` takes its cut. The component is still in shard 2, so no loss is reported.
3. The last member answers the hold, and shard 2 exports. The replacement imports an image without its module and keys.

A kernel test with that schedule left a component that never answered again, while the control group had no copy of its module.

| Option | Verdict |
|---|---|
| The replacement refuses such an image | Reasoned only. The source has deleted the rows, so the component would be lost needlessly. |
| Every cut aborts the moves | Reasoned only. Backups would abort them too. |
| The plan requires each survivor's fence | Reasoned only. A fence of an earlier recovery looks the same. |
| A shard asks for its replacement only once every shard has answered | Built. The command needs them all anyway. A shard whose own replacement is unfinished answers too, or an interrupted command could never be repeated. |

## A cycle without credit

With one byte of credit, seed 451 of the random loss of shards still had a backlog after 600 simulated seconds. Neither moves nor the loss caused it. One component's inbox stayed at
70 to 80 events, and it ran 0.4 deliveries a second: its deliveries added events that it had to deliver itself, and the [128 credits of a cycle](flows.md) were less than one event. So it lived on the overdraft.
Each credit of a cycle now covers at least one event. The default credit is as large as the largest body, so no real cluster was affected.

## Automatic moves in the simulator

Ordinary traffic is too sparse for automatic placement. Two heavier workloads had been dropped, because 6 seeds with credits of 1,000 or 4,000 bytes were still working off a backlog after their 180 s. Their code was not kept, so
both were written again: two steady pairs, and a flood in every fifth step. Every run with automatic placement has them. `--automatic-moves` also makes requested moves and faults rarer, because each discards a component's samples.

| First 700 seeds | |
|---|---|
| With an automatic move | 271, which began 399. Before: 7 moves in about 250 seeds. |
| Failed | 2 |

- **Seed 671 missed the progress limit,** and later seed 1044, in the same way. The waiting shard had moved nothing. Bodies of up to 100 KB crossed in chunks of 512 bytes, through a window of 250 bytes: one chunk in each round trip of 0.3 s. The windows assumed that no body exceeds the credit,
  as with the default. A body's chunks now count as about four credits together. One credit was too few for a test that needs a slow body. A longer limit or smaller bodies would have weakened the test instead.
- **Seed 386 refused a true item.** A destination introduced the replacement of its lost source with a held route, which named that shard as the host. A member ignores a held route, so it is no longer validated. No directed test has that schedule.

In seed 2318 of `--moves`, moves did contribute. After 48 of them in series, 1,400 items waited in one shard, and left at 10 a second without any delivery. A page can exceed its window, but its references return as decrements, two in each round trip
with a credit of 1,000 bytes. A credit now covers at least 128 queued decrements. The default covers 8,192.

Seed 1445 of `--moves` showed a gap in the model. A keyed call ran once, its result expired after 3 s, and its first resend then came from a clock that had jumped back. The target rightly refused it with an unknown outcome.
The model now accepts that refusal, but only after the retention.

Placement is on by default, so a run without `--moves` can have a move too, as 1 seed with a backup token showed. The recorder now tolerates a repeated log record from the first committed route on.

Half of all runs now also vary each machine's load, so that nodes switch the pipeline depth at 60%, and the batching of the spare voter's appends at 25%. A host without work takes no reading,
so a loaded machine also gets an unrelated request every 100 ms. A long run crosses each threshold about 55 times. Steal time is not simulated.

## What remains

- Each replacement keeps a row for each lost component that had moved.
