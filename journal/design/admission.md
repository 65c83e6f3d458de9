# One admission rule, and sessions that order by target

## Problem

Five layers refused calls, none said why, and they refused the wrong ones.

- [Congestion marks](backpressure.md) closed a whole component. Beside a batch that it sent to a slow worker, a method that sends nothing was refused every time.
- The overload state belonged to the shard, and retries counted toward it. In [the fan-in workload](traffic-shapes.md) the marks took the callers' worst p99 from 114 ms to over 10 s.
- A session had one sequence, one ingress queue, and in the Rust client two controllers. One overloaded target stalled or shrank all of them.

## The rule

`Admission::decide` sees the delay that the call would meet, whether its queue is overloaded, a refusal from downstream, and a byte count.

| Decision | Alternative | Why |
|---|---|---|
| The delay is predicted: the turns ahead of the call in its sender's lane, times the measured interval between departures. The wait at the ingress is added. | The age of the lane's head, as in CoDel | Reasoned only. At three times the capacity the queue holds 300 ms of work when its head is 100 ms old, and every call is then refused until it is empty. A prediction also says for how long to refuse. |
| Each target has its own detector. | One for each shard | A neighbor's burst would be refused beside an overloaded hub. |
| A queue is judged only when an entry leaves it, and only a backlog that does not shrink is an overload. | A clock that a pause barely advances, and a check for blocked components | A stalled queue is never judged, and the backlog after a stall shrinks. That covers pauses, failovers, suspensions and batches with no special case. Clients use the same detector for their own queues. |
| A call's byte count is the sum over the shard's, the target's and its own queue. | A limit for each | A flood then takes a fixed part of the one budget, and leaves the rest. |
| Delivery time pays for refusals: one for each 100 µs. | Refusing every overdue call | [That collapsed before](load-shedding.md). The same price lets a slow target acknowledge calls ahead of their turn. It replaces six constants of the ingress. |

One special case stayed, [until it lost its effect](entry-points.md#disabling-each-mechanism): a new leader treats a long queue as overloaded at once, or each failover would add a second of excess.

## Downstream

[Entry points](entry-points.md) have since replaced these levels.

A component's message that the rule would have refused sends a *level* back: this method of this component is refused for so long. While a shard has levels it records which
methods and handlers send to them, and which methods schedule those handlers. Without levels that costs one comparison for each delivery.

- A level expires when the queue is predicted to be back at 100 ms, so no second signal clears it, and a lost one only admits a few more calls.
- With thousands of callers every lane is short, and a level for one sender would arrive after its only message. If even an empty lane would wait too long, the level covers the sender's whole shard.
- A level does not age in transit, so a cycle of components would keep it alive. It counts its hops.

**Left open.** A method is refused whatever its arguments, so a router that sends a few calls to an overloaded component is closed for all of them. Only running the delivery could tell them apart.

## Order by target

A command may name its predecessor, and is then admitted ahead of earlier commands to other targets. Those above the session's `next_sequence` are marked in a sparse bitmap.

| Option | Verdict |
|---|---|
| Keep one order, and store the slow target's calls at once | Reasoned only. It triples the cost of cheap calls, and the other call still waits in the client's own queue. |
| Number a command only when it is sent | Reasoned only. `get_sequence()` is known at once, and applications store it. |
| Use the stored results as the record of what is admitted | Reasoned only. A discard would need a tombstone, and every gap a read that misses the cache. |
| Refuse on arrival, out of order | Reasoned only. A refused command would prove nothing about its own predecessor, so a failover could reorder its successor. |

The client must know which names belong to one component, since the order spans its objects. Asking would cost a round trip for each name. A session has no incarnations, so the top 20 bits of its
names were free, and now hold a number derived from the owner. Components can already compare owners. A collision only orders more than necessary. The price is longer names in text.

Promises can reach anything, so a message to one keeps the order of the whole session. So do released clients, and manual sessions, whose next process relies on an unbroken prefix.
A command counts as a reference to its names until it is acknowledged. Otherwise an automatic release would have to wait for the backlog, and hold up imports meanwhile.

## The client's window

There is one for each method of each target, so it needs no ageing of long subscriptions, and no share for other targets.

- Pausing for the refusal's delay, without a window, was only reasoned about: the refusal lags by the queue's delay, so the client would be on for half of the time.
- **What failed:** the limit first grew from the time of the cut. The first second's backlog takes two to drain, by which time the limit had grown 20 times, and the cycle repeated. Calls waited 1.2 s
  in a unit test, and 7.7 s with 2,000 sessions in simulation. It now grows only from the last sign of overload.
- The wait for the first attempt is the sign of a slow network. The targets take turns, so only the one that causes the queue sees it.

## Many targets with equal shares

Every simulated shape passed before the first real run of `call` and `chain`, which spread a Zipf load over hundreds of targets. There the p99 stayed at 7 to 12 s, against 0.2 to 0.5 s before the change.
The scheduler gives targets equal shares, so a second of the hottest one's excess takes minutes to deliver, where one FIFO queue had needed two seconds.

| Change, each on top of the last | `call`: p99 in the fourth 2 s step of the overload, ms | `chain` |
|---|---|---|
| None | 6,932 | 2,540 |
| A period of the detector ends early if the backlog exceeds 4 s. The whole shard's deliveries pay for refusals. The client refuses overdue calls that it has numbered but not sent, and sends a placeholder. | 2,399; 2,979; 2,202 | 2,624; 752; 1,135 |
| A call that has waited 500 ms is refused without credit. | 911 | 2,210 |
| Fewer requests are in flight while acknowledgements are 200 ms slower than the fastest. | 602 | not run |
| Beside two overloaded queues, 750 ms of work is an overload at once. | 457 | **11,096** |
| The build before this work | 167; 184 | 518; 377 |

We had guessed that the wait for the first attempt could replace the delay of acknowledgements. It cannot alone: 8,192 requests of each session fit in a FIFO network, which was a second of work.

These are single runs on three local nodes, with `--scale 0.1 --shards 2 --threads 5 --on-refusal drop` at three times each run's closed-loop peak. The machine's load average rose from 15 to 115 on 26 cores
during them, and peaks varied fivefold, so only large differences mean anything, and goodput could not be compared. The checker passed in all. In the last run `call` served 85 to 125% of its peak, and its p99 was 25 ms from 2 s after the overload.

**`chain` still collapsed, and had not before.** In the last run, on a quieter machine, it served 21,000 to 26,000 messages/s against a peak of 67,000, and had not recovered 2 s later. The backlog was between the shards:
`outbox_row_count` rose to 111,000 while fewer than 500 events were in inboxes. See [below](#flow-queues).

With one target (`hub`, first build, load average 15), goodput was 96 to 108% of the peak against 76 to 84% before, both at a p99 of 110 to 190 ms. Its peak in that run was lower, 102,000 against 134,000 calls/s.

## Flow queues

Admission did not measure flow queues, and credit limits only each one, so hundreds of flows could each hold a megabyte. The task that moves them also had one share of the thread ([flows](flows.md)).

The flow queues for one peer are now measured like one inbox whose lanes are the flows. A foreground message that joins an overloaded one gives its endpoint a level in its own shard,
and a call whose result would join one sends a level to its caller. From there the levels travel as before. An item that finds room in the window is not counted and causes none. Neither does a retry.
A detector for each flow was only reasoned about: among hundreds, each queue empties in its turn, however long it has waited.

In simulation, 200 paths offer three times what a channel's window passes, with a round trip of 50 ms:

| The channel carries | Before | After: goodput, p99 |
|---|---|---|
| Sessions' calls | Unanswered 60 s after the overload | 100%, 381 ms |
| Components' calls | The same | 101%, 379 ms |
| Results, three hops from the session | 58%, 62 s | **72%, 7.6 s** |
| The same with a round trip of 20 ms | Not run | 99%, 828 ms |

On three local nodes `chain` no longer collapses, with the shares of the flow queues and of waiting frames fixed too. Two runs of each release build, alternating, at a load average of 10:

| Build | Closed-loop peak, messages/s | Goodput in the fourth step, % of it | p99 in the four steps, ms | p99 from 2 s after |
|---|---|---|---|---|
| This one | 85,000; 69,000 | 107; 108 | 1,105, 1,085, 736, 374; 4,270, 1,455, 1,078, 570 | 7; 7 |
| Before this work | 137,000; 101,000 | 81; 115 | 1,662, 267, 150, 175; 1,274, 197, 137, 139 | 19; 9 |

**Its peak is about a third lower than before, and its latency settles more slowly.** The peak was 67,000 without the measurement of flow queues too. We did not find what lowered it.

A chain that is limited by the simulated CPU alone never filled its flow queues, so it did not reproduce the collapse.

**Left open.** The third row, whose shape the test does not assert. The likely cause: a level lasts at most a second and needs a round trip for each hop to be renewed, so about a tenth of the calls pass,
while backlogged flows can use only a fifth of the channel's windows.

## Review of the order by target

No wrong answer was found. A test now delivers attempts after their resends and across failovers and stalls, and checks that exactly the calls that were not refused ran, in order.
The earlier test under failovers failed in 4 of 48 runs. It compared results with the engine's executions, which include deliveries that were never committed, and in those runs no call was refused
and the committed counters had no gap. Both tests now check the committed counters. A seed does not fix the client's own schedule, so their runs differ.
The new test fails if the client may withdraw a call that it has sent. The randomized simulator still names no predecessors outside its isolation runs, and no fault test covers the Python client's.

The simulator did find that calls to many targets could fill the ingress's whole byte budget, which then refused an operator's queries and upgrades for as long as the flood lasted.
An operator's request that is not a call to an object or a promise now counts only the bytes of its own lane.

## In simulation

The real client against in-memory kernels, at three times the peak, from 4 s into the overload. Latency was back to normal 2 s after it in every shape, and no bystander was refused.

| Shape | Goodput, % of the peak | Accepted calls' latency, ms | Bystanders' worst, ms |
|---|---|---|---|
| Local, cheap; expensive | 100; 100 | 103; 114 | 6; 3 |
| The same with 300; 2,000 sessions | 102; 100 | 105; 130 | 24; 4 |
| Sessions in four other shards | 94 | 169 | 4 |
| Inner hub, cheap; expensive | 100; 100 | 238; 233 | 4; 5 |
| The same with 300; 1,000 callers | 100; 100 | 594; 281 | 5; 5 |
| Three hops | 100 | 196 | 5 |

The cheap calls of 300 sessions waited up to 1.4 s until a call could be refused without credit. In the simulator's `overloaded-hub` offence, a session's calls to other targets waited 370 to 790 ms
in one order, and under the limit of 42 ms with predecessors. The other elements were not disabled one by one.

**Left open.** A session's messages that wait for room in a channel are limited only by the byte budget, and a session with one order still waits for its slowest target.
