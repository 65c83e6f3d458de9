# An oracle for the order of proofs and timers

## Problem

Through 0.3, each order bug got its own scenario, and about a third of new bugs came from fixes. The kernel's random test checked delivery, names and counts, but not
whether a proof or a timer overtook anything. Replacing barriers and polls needed a judge that shares no reasoning with either mechanism.

## Design

`crates/kernel/tests/kernel/random_order/` has three parts: a random guest, the history that it records, and an oracle that reads only that history.

| Question | Options | Choice |
|---|---|---|
| Which deliveries committed? | Follow batches through the harness; read the components' logs; count deliveries in the component's own state | The count. A delivery that a failover or missing credit undoes is overwritten by the next with its index, and a last query cuts a lost tail. It needs no knowledge of batches. |
| When did a proof arrive, and when was a timer due? | Read the kernel's state, as a model can; use a lower bound | The bound: the exit and the event's causes, or the start plus the delay. The oracle can miss a violation in that gap, and cannot invent one. |
| Whose proof is it? | Translate names in the harness; `CheckProof` against the references that the component holds | `CheckProof`, which is what a contract can do. |
| Programs that hang by design, because a join's last member is behind a proof that the join holds | Detect the cycle; do not generate it | A program has joins, or else proofs in messages and followers of monitors. |

Each seed draws its own weights for the operations, and disables some. With uniform weights nearly every component would store a promise, and private proofs would not occur.

## What it found in 0.3's mechanisms

| Rule | Seeds that violate it | Cause |
|---|---|---|
| A timer follows messages | 11 of 80 | Delays under 10 ms, and the poll's limit of 3 s |
| A timer follows results | 4 of 80 | The same |
| A proof follows results | 13 of 600 | In the traces that were read, the join's limit of 10 s |
| No frame goes to an empty shard | Every seed | Polls and barriers |
| Every run completes although an empty shard is unreachable | 40 of 40 | Barriers |

80 seeds take about 4 s, and apply the timers' rules 25,000 times and the proofs' 1,700 times.

With flushes, every rule holds for seeds 0 to 2,899.

A wrong guess: the first runs reported lost messages. The guest had exited in a delivery that sent to an unresolved promise, which traps. It now treats any trap as an error of the test.

Not covered: sessions as senders, termination by an `Admin`, upgrade rejections, and a timer's order with messages that were sent to promises.
