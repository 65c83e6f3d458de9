# Admission follows a call's trace

## Problem

At three times its capacity, [`lifecycle`](lifecycle-workload.md) let admitted trades take up to 10 s, and thousands missed their deadline of 2 s.
`tests/kernel/admission/trades.rs` reproduces it in simulated time, with the bottleneck in three places. There were four causes.

1. [Levels](admission.md#downstream) travelled back hop by hop, and each component had to *learn* that its method feeds an overloaded one. A contract lives for one trade, so it never learned, and a hot account refused nothing.
2. A pending spawn is alone in its inbox, so no queue saw thousands of them.
3. Pending spawns and running contracts had equal shares, so every trade waited three times behind all others. With deliveries that yield, the execution slots ran out, and goodput collapsed.
4. A growing backlog was tolerated for a second, which at three times the capacity is two seconds of work.

## Decision

| Change | Replaces |
|---|---|
| A call's trace, which every message, spawn, handler and timer inherits anyway, also names its *entry point*: the session's shard and a hash of the target and method. An overloaded queue tells that shard directly. | Learning the feeders of methods and handlers in every delivery, forwarding levels, and the hop count against cycles |
| A shard's pending spawns are measured as one queue, with a lane for each parent. | Nothing. It shares its code with the flow queues. |
| While that queue holds over 50 ms of work, the pending spawns among siblings have one share together, for the thread and for execution slots. So the backlog collects before the `start`, where no deadline runs, and that queue's rate is the rate of whole trades. | Nothing: it is one more owner in the existing fair tree. |
| A backlog that keeps growing is an overload from 750 ms of work, not from 4 s. | The special case of 750 ms beside two other overloaded queues |

The trace grows from 8 to 10 bytes, and to 19 during an overload. It is stored as one varint, so older rows need no conversion.

| Alternative, all only reasoned about | Why not |
|---|---|
| Limit a method's unanswered calls by their latency, at the entry alone | A subscription or an auction looks like a backlog, and one-way messages have no answer. |
| Learn feeders by module or by parent | One overloaded member would refuse the calls of all 6,000 members of a settlement hub. |
| Refuse by the load that frames report for placement | A shard at 100% with one offender would refuse its neighbours' calls. |
| Hold calls at the ingress instead of refusing them | A session's calls to one target are one FIFO lane, so the target's other methods would wait too. |
| Signal the wait that an event has had, as CoDel does | The signal lags by that wait, so the queue runs empty while calls are refused. |

## In simulation

Each cell has the goodput in the steady state as a percentage of the peak, and the slowest admitted trade of the onset and of the steady state, in ms. Each row adds to the one above.

| | Slow hub | Hot account | Slow contracts in every shard |
|---|---|---|---|
| Before | 98; 2,239; 172 | No refusal; 3,503; 4,590 and growing | **2**; 20,222; 20,180 |
| Entry points, and pending spawns as a queue with one share of the thread | 98; 2,280; 163 | 107; 209; 126 | 69; 9,363; 8,514 |
| One share of the execution slots, and 750 ms | 100; 1,019; 171 | 105; 954; 155 | 97; 876; 218 |

The second row's hot account was already judged overloaded by the test's closed loop, which the third row shortened from 50 to 24 trades.
We had expected one share of the thread to suffice. A delivery that waits for a slot is not runnable, so spawns kept their 1/17 of the thread, which was more than the shard could finish.

The 17 earlier shapes pass unchanged. With cheap calls, the steady p99 fell from 570 to 103 ms, and from 843 to 561 ms for results in a channel. With 300 sessions it rose from 110 to 296 ms.

Three first attempts failed:

- Every trace named its method. One call that had started a self-sustaining batch then closed that method for as long as the batch ran, although further calls added nothing to it.
  Now only calls that are admitted after a shard's first refusal name their method.
- A refusal lasted as long as the queue predicted. No call measured the queue meanwhile, so shards ran idle after the onset, whose goodput was 85 to 90% with slow contracts.
  It now lasts half as long, which gave 111%. A quarter gave 113%.
- Pending spawns always had one share. The last of 100 children that are busy from their start then waited 320 ms instead of under 20, with no overload.

## On real nodes

Three nodes on six shared CPUs, `--rate 6000 --on-refusal drop` for 8 s after 500 trades/s, which is three to four times the peak of `--concurrency 300`. Single runs, alternating, before the refusals were halved.
A cell has the goodput as a percentage of that build's peak, the missed deadlines, and the slowest admitted trade.

| | Release 0.3 | This change |
|---|---|---|
| Every shard, seed 1 | 96; 950; 4.1 s | 96; **43; 2.2 s** |
| Every shard, seed 2 | 85; 0; 1.9 s | 103; 0; 1.4 s |
| Hot account (`--skew 2`) | 31; 11,387; 7.1 s | 103; 0; 1.1 s |
| One hub in a dedicated shard | 17; 44,086; 43.6 s | **80**; 0; 1.1 s |

The 43 were admitted in the first two seconds. We suspect that the busiest hub was offered over five times its share, so its tolerated 750 ms grew further until the second period ended.
A limit of 500 ms would refuse a burst of 300 ms at three times the capacity. The 80% include a second at 40%, the dip that halving removed in simulation.

## Disabling each mechanism

One at a time, in the admission tests:

| Disabled | Effect |
|---|---|
| A new leader treats a queue of 256 as overloaded | None: the queue is 87 to 103 long 1.5 s after each failover, with or without it. **Deleted.** We first misread that noise as its effect. |
| Deliveries pay for refusals | None in simulation. Kept, because it prevents [a collapse on real nodes](load-shedding.md), whose refusals cost a gateway too. |
| Refusing without that payment after 500 ms | Skewed targets do not recover, and failovers lengthen a queue. |
| Acknowledging a slow target's calls early | The backlog of a pause is refused. |
| Flow queues refuse | Both overloads of a channel by calls fail their bounds. |
| The queue of a call's result refuses | Goodput 49%, and a p99 of 46 s. |
| Pending spawns yield the thread | Hot account: goodput 59%, and 2.8 s at the onset. |
| Pending spawns yield execution slots | Yielding contracts: goodput 59%, and 6.8 s. |

Credit, write windows, back-off and the network's mechanisms were not tried.

**Left open.** A method is refused whatever its arguments, so one hot account refuses its hub's other trades in proportion. A handler has the trace of the call that set it, not of the one that settled its promise.
