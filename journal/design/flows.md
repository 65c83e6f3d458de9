# Flows and credit

## Problem

- One FIFO joined two shards, and nothing bounded it. 800 MB from one component took an unrelated call from 7 ms to 2.7 s. The decrements of a terminated holder did the same.
- The remedy for a long queue paused its sender as a whole, so calls that sent nothing waited too. It only slowed the sender, to 2,000 messages or one delivery a second, without a bound.

These are two problems: the order in which items enter a channel, and how much a component may produce.

## The first plan, and why we dropped it

The plan was one mechanism, as in HTTP/2: the receiver withholds credit while a flow's lane is long, and messages wait at their sender. We did not build it, for these reasons.

| Case | With messages withheld at the sender |
|---|---|
| A cancellation behind its sender's backlog | The target's timer overtakes it. [Timer order](timer-order.md) promises the opposite. |
| A component terminates with messages for a suspended one | Its proof waits until that is resumed, and so does every monitor. |
| `resume` behind messages to the suspended component | It never arrives. |
| A slow target | Each message is written three times, and the sender's queue still needs a bound. |

A long lane harms nobody else, because lanes take turns. So committed messages always go on to their lane, and only production is slowed.

## Sharing a channel

The channel stays one numbered FIFO, which backups and recovery rely on. It has three windows of unacknowledged bytes. An item counts as 128 bytes plus its value.

| Window | Size | Rule |
|---|---|---|
| Foreground | 1 MiB | A flow can use a quarter of the free bytes, and a spawn tree as many as stay free: the dynamic thresholds of a switch's shared buffer. Below 32 KiB no share is recorded. |
| Background | 256 KiB | The same, for decrements, a sweep's rejections and retries. |
| Queued | 256 KiB | Whatever found no room waits in its flow's durable queue. Queues take turns by ancestry and bytes. |

With one window for both, small direct items could keep a queued large one out for ever. Spawns and references count as more than their bytes, because the simulator showed
that their receiver's work fills a channel long before their size does. Subscriptions, charges and cycle probes bypass the windows: a queued subscription could be overtaken
by its promise's decrement after a shard's replacement.

**Cost.** One stream moves 256 KiB in a round trip of two commits, where it moved 1 MiB. A window that follows the measured delay would recover that on fast links. We did not build it.

## Credit

| Option for a sender that outruns a queue; only the last was built | Verdict |
|---|---|
| Hold the lane after a delivery that fed the queue | The client's next call shares that lane, and may send nothing. |
| Remember which methods feed it | One method can serve many targets. |
| Run the delivery, discard it if it feeds the queue, and hold its lane | Exact. An event is discarded at most once, so it costs at most one more execution. |

Credit is not a token that could be lost. It is 1 MiB minus the backlog, which is estimated from the lengths of stored queues. A peer reports a long lane, the sender
asks again after a quarter of its wait so far, and a report expires after 2 s. A new leader knows nothing, and learns it from the next message.

A hold without an end can deadlock in ways that the kernel cannot see: the held lane may contain the message that resolves the awaited promise. So a sender may overdraw, at a rate inversely
proportional to its backlog. A queue that never drains then grows with the root of the time, to 14 MiB in 100 s, as long as one delivery's delay is below its cap of 10 s. The storage quota remains the hard limit.

A cycle with long lanes would crawl at that rate. As in backpressure routing, a lane that is long compared with its target pays only for growth. **Wrong guess:** "at least as long" is
enough to prevent deadlock, but two equal lanes then swapped roles every few messages, and made 26 deliveries in a second. "At least half as long", rechecked while the lane is held, restored the full speed.

## Each mechanism's own gain

In simulated time, from `tests/kernel/flows`, with one mechanism disabled at a time. The link carries 160 Mbit/s.

| Disabled | Measure | With | Without |
|---|---|---|---|
| Windows | Worst call beside messages of 1 MB, with the link 97% busy | 15 ms | 3,603 ms |
| Windows | The same beside 300 senders that start at once | 112 ms, then 13 | 611 ms |
| Windows | Decrements that wait for a silent peer, of 20,000 | Under 4,000 | 20,000 |
| A tree's share | Worst call beside a tree of 1,000 senders | 38 ms | 62 ms |
| The proof's wait for flow queues | G6 | Holds | Violated |
| Credit | Events that 200 senders queue at a suspended target in 2 s | Under 98,304 | 1,077,100 |
| Sharing an inbox's credit | The same | Under 98,304 | 1,078,860 |
| Credit for forwarded messages | Events queued in 1 s through ever new promises | Under 24,576 | 600,601 |
| Queries | Messages delivered in the second after `resume` | Over 65,536 | 29,600 |
| The rule for cycles | 80,000 deliveries in a cycle without credit | 776 ms, as with credit | Over 600 s |
| Holding a timer with its preceding lane | | | The discarded delivery runs again and again; we stopped the test |

## On real processes

Three local nodes on a machine with a load average above 100, so only large differences mean anything. Both builds ran at the same time, once. The new one also has the
new scheduler, admission and shared values, so this is not the gain of flows alone. `noisy-neighbor --scale 0.15 --rate 3000`; the checker passed.

| Offence | Bystanders' worst p99 before; after, ms | Refusals | The offence's duration, s |
|---|---|---|---|
| None | 101; 136 | | |
| `send-blobs` | 6,221; 198 | 11,257; 0 | 6.4; 15.9 |
| `batch` | 6,620; 186 | 956; 0 | 1.8; 0.9 |
| `amplifier` | 3,206; 404 | 0; 0 | 3.4; 32.2 |
| `termination` | 3,079; 123 | 178; 0 | 9.9; 15.7 |

The offenders pay for this. At scale 1, `send-blobs` took 123 s against 40 s, which fits its smaller window. The amplifier is a cycle that must grow before it can shrink,
so only the overdraft moved it, at about 2 MB/s. See the [review](#review).

`chain --concurrency 2000`, side by side: 16,100 and 25,400 messages/s before, 17,100 and 24,600 after. A third pair, run one after the other, gave 17,300 and 10,600.
`fan-in --scale 0.1` passed the checker, but the machine saturated both builds.

## Moving components

We added flow queues to a copy of the model of moves: any remote message may wait in a queue of its sender and target, and must if that is not empty.

| Rule | Result |
|---|---|
| An item gets its location when it leaves the queue, and the queues move with their sender | Six scenarios with three moves and one abort pass, 20 million states |
| The same, but the handover waits for empty queues | Pass, 20 million states |
| The proof does not wait for queues | Violates G6 |
| A message to a target that has become local bypasses its queue | Reordered |
| A queued item keeps the location that it was queued for | Reordered after two moves |

Today's key of a flow includes the peer, which is the last rule. A design that moves components must drop the peer from that key.

## Review

Three faults, all of throughput. Each has a test in `tests/kernel/flows`; the figures are simulated.

| Fault | Remedy | Before | After |
|---|---|---|---|
| One task moved all queued items, with one share among 300 busy senders | A step that queues items moves twice as many | 60,326 items queued 0.7 s after a short partition | 252 |
| A cycle that must grow lived on the overdraft | A larger credit for detected cycles | Over 600 s for 11,111 messages of 10 KB | 40 s |
| Nothing renewed the report for forwarded messages, so it outlived its queue by 2 s | It ends with the sinks that it stands for | 20,500 messages in the second after `resume` | Over 65,536 |

**Wrong guess:** that the first explains the collapse of `chain` at three times its capacity. Alone it took the p99 only from 28 s to 14 s, in one run each: admission did not see flow queues.

**Cycles.** Waiting helps only if the sink can drain without its sender.

| Option; only the last was built | Verdict |
|---|---|
| Credit in proportion to what the consumer takes | A slow consumer's queue has no bound. |
| More credit whenever the sink is itself held | A pipeline that ends at a suspended component gets it too. |
| Count the held lanes along the reports, up to a limit | So does a producer that only feeds a cycle. |
| Report a Bloom filter of the held lanes that a sink waits for | A lane finds itself there only in a cycle. |

The kernel cannot tell such a cycle from one that grows for ever, so the extra credit is bounded: 128 MiB, but at most 2,048 messages, since rows cost more than bytes. We chose both so
that the `amplifier` offence fits. A cycle that needs more, such as a search with 100,000 small messages pending, still runs on the overdraft.
With all of that credit at once, the offence took 30 s at scale 1 on real processes, but the audit's endless `large-amplifier` used 789 MiB of a disk within 7 s. So it starts at 8 MiB and grows by 2 MiB a second.
The offence then took 45 s, and the endless one peaked at 370 MiB after running for 25 s. Each figure is from one run.

**Order.** By reading, we found no way for a message, a decrement or a proof to overtake a queued item, and no lane that stays held.

**Timers.** An item in a flow queue is in the position of one in a long outbox before: its target's shard has not saved it. A `send`'s receipt follows the same queue, so it is still exact.
The margin has changed: a message behind 1 MiB of its own flow needs about four round trips instead of one, and one behind thousands of its own retries waits until most of those have run.

**Open.** Once most flows to a peer have backlogs, only the window for queued items is in use, a quarter of the foreground one. Lending it the free foreground bytes would lengthen a bystander's wait
beside one stream, and needs shares by spawn tree. A held lane of notifications delays all of that component's results, also those of calls that feed no long queue.

## Details as of 0.4

What one sender sends to one target in another shard is a *flow*. A flow gets about 200 KiB of the unacknowledged data between two shards, and a spawn tree
512 KiB. The rest waits in its sender's shard, where flows take turns, so a small message passes a bulk transfer. Upgrade rejections, their retries and clean-up have a separate share.
