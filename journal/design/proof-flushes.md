# Ordering termination proofs by flushes

A proof must not overtake a result of its component, by any path of followers and shards.

## The problem

Release 0.3 tracked outcomes forwards, from the decider to receivers that nobody can enumerate. So each proof of a component that had answered another ended with a
*barrier*, which queried every shard. Four more mechanisms covered what a barrier missed: confirmations of subscriptions, propagation IDs, hop counts, and a timeout of 10 s for joins.

| Measured on 0.3 | |
|---|---|
| Proofs that arrived in 30 s with two empty shards of 80 down | 0 of 6,000 |
| Packets for a trade with its own contract | 33 at 3 shards, 322 at 80 |
| Median trade in healthy shards, 90 s into such an outage | 3 to 5 s, against 3 ms |

The last had a cause of its own: every acknowledgement woke every waiting termination.

## The decision

Search backwards. A receiver knows its watches, and a promise has one resolver, so there is one path for each watch and nothing to enumerate.
[Ordering](../../docs/ordering.md) has the rules. A model of five components in five shards was checked before any code was written; it lacks paging, retried calls,
rejections, credit and lost shards, which the kernel's tests cover.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where a location is stored | In the record's existing edge for cycle detection, with `HeldIn` as a promise ID of epoch 0. No row changes its encoding, and one report serves both. | A table of its own costs every settlement a read of an absent row. A new field would rewrite `promises` at the upgrade. |
| The location of an ordinary call | Implied by the record's callee, so it costs no write and no item. | Storing it rewrites each remote call's record. |
| Finding a component's watches | A volatile index, built at its first flush and then maintained. | A scan of `watchers` for each flush is linear in timers and monitors. A durable index costs every call two writes. |
| Finding an exit's dependencies | A durable row for each component and promise. Only followers and pipelined messages pay for it. | A volatile index makes every exit after a failover wait for a scan of all promises. |
| Incomplete joins | Part of the index of watches, since a join's row and its members' origins say everything. | 0.3 stored only the deciders, and so had to hold their proofs for a fixed time after a failover. |
| A proof that waits | In a held lane, woken by its flush or join. | 0.3 kept a monitor's proof outside the inbox, and polled with a timer. |
| A probe that finds no location after the upgrade from 0.3 | Answers `Decided`, so its owner repeats it with back-off. | Storing it at the record needs a table and a wake-up. |
| A long chain within one shard | The probe returns to its owner every 256 records. | The garbage queue would put a proof behind a clean-up. |
| Many pending calls to one shard | One round trip of a flush serves all records of a creator in its own shard: 2 items for 80 calls. | A probe for each watch, as in the model, was built first: 160 items. |
| Probes in a lost shard | The replacement tells each survivor to repeat them. | A timeout would add items to the outbox of every unavailable shard. |

## Results

One run each on real processes, with timers still polling. The machine was overloaded, so the times show only that nothing accumulates.

| | |
|---|---|
| Proofs during the outage of an empty shard | All of about 6,000 |
| Packets for a trade with its own contract | 24 at 3 shards, 27 at 40 |
| 1,000 trades/s, 90 s into such an outage | 1,011 trades/s settle, at a median of 59 ms; 508 ms before the outage |

In the kernel's tests a proof takes the same items at 3 and at 80 shards.

The smaller frames shifted the timing of the simulator's `broadcast` offence, which had almost no margin. That led to the [overdraft pause](overdraft-pause.md).

## What the model did not show

- **A repeated report looks like a cycle.** Cycle detection sends a probe along each new edge, and rejects a promise that one probe reaches twice. The scan after an
  upgrade repeats reports, so only a changed edge may send one.
- **A retried call of a terminated component would deadlock its exit.** Its promise waits for a settled attempt, which answers `Decided`, but only the sweep after the
  proof rejects it. So an attempt whose outcome the kernel does not pass on reports `HeldIn`.
- **An exit must follow a message from promise to promise,** but not for ever. It continues only from a promise that it has not found undecided.
- **Held lanes must not count against their component's credit.** A join can wait for a delivery that the credit would hold.
- **A late report can arrive after a skipped one.** Only a resolver's first move may rely on the implied location.
- **Random programs join promises that never settle.** Without the limit of 10 s their proofs wait for ever, so the simulator and the kernel's random tests have to recognize that wait.
