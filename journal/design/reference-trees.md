# Reference trees and the flush of senders

## Problem

A due timer of 0.3 polled every shard, and gave up after 3 s. That was wrong in both directions.

| Observation on 0.3 | Evidence |
|---|---|
| A timeout ran before a payment that another shard had confirmed | `known/timeout_overtakes_payment --partition --long`, and any timer under 10 ms, which did not poll |
| An empty shard's outage made sparse timers 3 s late | On 80 nodes, for the whole outage |
| A timer's cost grew with the cluster | 9 packets with 3 shards, and 86 with 40 |

The limit existed only because the poll asked shards that had nothing to do with the component: nobody can wait for ever for a stranger. So a timer has to know
who can send to its component. Only a shard with a reference can, but roots and `Admin` capabilities had no counts, and object counts name no children.

## The tree

Each component has a tree of the shards that can send to it. [The manual](../../docs/ordering.md#reference-trees) has the rules. An exhaustive model checked a first
version of them. The implementation departs from it in five ways, which only the kernel's tests, its random oracle and the recount cover.

| First version | Built | Why |
|---|---|---|
| A periodic scan of all queues and promises finds the unreferenced components, and also examines each row written meanwhile | The store's cache keeps volatile counts, and a node is reviewed when it loses something | See below |
| A shard leaves once its messages are acknowledged | `Leave` goes to the host, which passes it on to the parent | The channel's order replaces all tracking of acknowledgements. It costs one more lazy item if the parent is not the host, and can create a channel to the host. |
| The introduction precedes a flow queue, so `Close` must follow the queues | It is sent when the item enters the channel | A queued item is then an ordinary local reference, and `Close` needs no queue. |
| A terminated component's tree shrinks like any other | `Dissolve` deletes it from the root | Escrows keep references to finished contracts, so those nodes would have stayed for ever. A contract's pair also ends with two items instead of three. |
| Registration adds to the trees, and a replacement repeats it | A round deletes all nodes, and cuts every channel with a marker | After a loss, the counts that survivors keep for the lost shard are unknown. Starting again needs no repair, and is the same code as the switch from 0.3. |

A flat list in the host was rejected without being built. The sender of a reference must stay a member until the host knows the receiver, so each reference
would need an answer, or acknowledgements would have to wait for the reverse channel, which can deadlock when both windows are full.

## Knowing that no reference is left

| Option | Cost | Verdict |
|---|---|---|
| A stored count for each root | A write and 60 log bytes for each reference, measured on a prototype. Old stores need a counting pass while references move. | Rejected |
| A periodic scan | Proportional to the tables, for ever, on a shard with one idle node | Rejected |
| Volatile counts in `retain_identity` and `release_identity` | A new leader cannot rebuild them in the background, because a reference moves between tables without either call | Rejected |
| Volatile counts in the cache | One read of five tables for each leadership, and a hash update for each flushed row with a foreign reference | Built |

The cache subtracts a row's references when the row becomes dirty, and adds them when it is written back. The counts are then a function of the stored rows before a
cursor, whatever code moves a reference. Imports, the large table, need no count: `import_names` is ordered by owner, so one seek answers for any number of them.

A wrong first version sought in `import_names` before it had finished counting. A reference could move from an uncounted event to an import in between, and its shard
would have left. It was found by reading. The counts now come first, and anything that can add an import restarts the review.

## Answering behind flow queues

The first idea was one item that hops from queue to queue. With a thousand backlogged senders it waits for the sum of their queues, and in ascending order of senders
it never ends while new contracts keep arriving. The answer is stored once instead, and each queue gets a marker, so it waits for the longest queue only.

The index of local settlements from [0.3](timer-order.md) stays. A shard's answer uses it to follow the messages of fulfilled promises, and an unordered timer to
follow what its shard has saved.

## The switch from 0.3

Two scans run in the background. The one for resolvers was first planned to start when every peer's older items had arrived. One unavailable shard would then have
stopped every older component's exit. It starts at once instead, and the resolvers in older items are reported as they arrive. The registration does wait for all
shards, but until it ends an older component's timers query them all anyway.

Both scans skip a component's other rows with one seek. With 100,000 references to 25 components, the holding shard reads fewer than 2,000 rows.

## Measurements

In the kernel's test harness, a session spawned 200 contracts one after another. Each set a deadline, was kept and monitored by components in two other shards, and was
terminated. The figures are for one contract, with everything that it caused, as 0.3 → this design. They include the new order of proofs and idempotency keys.

| Shards | Deadline | Items | Frames | Writes | Log bytes |
|---|---|---|---|---|---|
| 3 | Cancelled | 24 → 27 | 17 → 17 | 165 → 175 | 4,962 → 5,092 |
| 3 | Reached | 24 → 31 | 25 → 21 | 170 → 192 | 5,070 → 5,361 |
| 80 | Cancelled | 27 → 31 | 21 → 21 | 176 → 192 | 4,973 → 5,166 |
| 80 | Reached | 27 → 37 | 227 → 27 | 228 → 218 | 5,682 → 5,506 |

No node of a terminated contract remained. With real processes, a timer took 12 packets on 3 shards and 19 on 40. An empty shard's outage made four timers at most 9 ms late.

`vatwork bench settlement --scale 0.05 --rate 1500 --nodes 6 --shards 20` ran three times with each build, alternately, on 32 cores with a load average of 100 to 200.
Every run passed the checker. Under that load the times show little.

| | 0.3 | This design, with the new order of proofs |
|---|---|---|
| Log bytes for each message | 2,959; 3,016; 2,975 | 2,241; 3,100; 3,075 |
| Packets for each message | 2.1; 2.8; 3.1 | 1.5; 2.8; 2.8 |
| CPU µs for each message | 962; 1,051; 1,090 | 748; 1,120; 1,077 |
| Median latency, ms | 36; 17; 13 | 67; 19; 18 |

The first run of this design lasted twice as long, so its figures for each message are not comparable. In the other two pairs the log grew by 3%. The median was higher
in all three pairs. Whether that is the load or the change is unresolved, and needs a quiet machine and 80 shards.

## What it costs elsewhere

- An outage stops the ordered timers of the components that the shard references. [That is inherent](../../docs/limits.md#timers-during-an-outage).
- A session's import of another shard's component waits for that shard, unless its own shard is in the tree. Otherwise its first acknowledged message could miss a timer.
- A termination first read the absent node of its component, which slowed a burst of exits enough to fail a test's precondition. A spawn now caches that absence.

## Details as of 0.4

At the upgrade from 0.3, a background scan reports the stored resolvers and lists the dependencies. Until then, a probe of an older promise is repeated, and an older component's exit waits. Older components have no private proofs. All shards register, as after a replacement. No message waits.
