# Telling a stall from an overload

## Problem

Two bugs pulled in opposite directions. [A slow second was refused as an overload](../bugs/short-overload-stalls-callers.md), and
[a real overload was recognized too late](../bugs/late-refusals-at-hot-account.md) if its backlog was divided among several queues.
No threshold can serve both. Each queue judged itself by its own length, and one queue grows alike when its machine is slow, when an earlier queue drains into it, and when its clients send too much.

## Decision

The 100 ms, the two periods and the 750 ms are unchanged. Three rules supply what a queue cannot see.

| Rule | Where | Case |
|---|---|---|
| No overload begins while the shard has a stall: its throughput has fallen, or its input has come at once after a gap, and the input since then is under 1.25 times the usual one. At most 2 s of low throughput and 4 s in all, once for each backlog. | `types/src/stall.rs`, for each shard and each window of both clients | A slow machine, a pause, a new leader |
| A backlog is judged once, at the first queue. A delivery out of it marks its trace as late, and later queues do not count late arrivals as growth, for up to 4 s. | `Trace::is_late` | A backlog that drains into an inner queue, in any shard |
| A queue also reports a delay that is no overload yet. That refuses once the unanswered calls to the entry's target have kept growing beyond 750 ms of work, or another queue has just refused them. | `flow_control/pending_calls.rs` | A divided backlog, and a bottleneck that moves |

A client's window rises with each answer to a call from after the last refusal, by the formula of its cut: to the position at which the mean latency would be the least one plus 75 ms.
From 250 ms after that refusal, a mean within 25 ms of the least latency, and under 100 ms, removes the limit.

## What was tried

In the kernel's simulation. The stall cases are the eight of `backlog_is_queued` that existed then, at 65% of the capacity. The hot account has seeds 0 and 2 in the first two rows, then 4, 9 and 24 seeds.

| Version | Stall cases without a refusal | Hot account |
|---|---|---|
| Before | 0 | Seed 2 fails, as do 13 of 24 |
| The shard's stall, a flag for it in frames, and the window | 7. The flag reaches one hop, and the account was two away. | Both fail, with 78 and 80% of the peak |
| Unanswered calls instead of the flag. They also veto refusals while they drain. | 4. The account's one-way tail outlasts the calls, another hub's calls had no backlog to drain, and a delay was reported before its stall was recognized. | 4 of 4 pass |
| Late traces instead of the veto | 7. The last 100 ms of a backlog were unmarked. | 3 of 9 pass |
| Marks last 200 ms longer. A refusal keeps the entry's state, a call without a report no longer resets its growth, and a queue's own 750 ms count. | 8 | 24 of 24 pass |
| Pauses count as a backlog, and windows use the mean latency | 8, and a slow gateway | The 6 that the test keeps pass |

- **Late marks alone make a real overload worse.** Its first queue marks everything, so the account was recognized after 2.7 s. They need the third rule.
- **The simulation hid a case.** On a real node 4 of 13 slow seconds were still refused. The calls had waited in the sockets, so the shard saw little input and no backlog, and then 2.5 times its usual input.
  A slow period with a pause of 20 to 500 ms now begins a stall too. We inferred that cause from metrics at 150 ms.
- **The quickest answer misleads a window.** Two thirds of the trades miss the hot account. With single answers, yielding contracts had a goodput of 756 trades/s, and with the mean 794.

| Only reasoned about | Why not |
|---|---|
| Add 1 to the limit for each answer within 100 ms | A lasting overload answers in 75 to 100 ms, so the window would double into refusals in every round trip. |
| Compare each queue's arrivals with its own history | A load that falls to half and then surges, as in the tests, looks like a stall and its backlog. A new leader has no history. |
| Carry the call's time in its trace | The age lags the backlog, and would reach 750 ms after more than a second. Only keyed calls have a client's time. |
| Treat any silence as a stall | An overload that follows a few idle seconds would be admitted for seconds. |

## Cost

| In simulation, at three times the capacity | Before | After |
|---|---|---|
| Slowest call when a machine at 65% stays at half speed | 533 ms | 1,681 ms, then 100 |
| Slowest trade in the steady state: hot account with seed 0; saturating contracts | 133; 277 ms | 251; 393 ms |
| Steady goodput, % of the peak: hot account with seed 0; saturating contracts; yielding contracts | 98; 113; 101 | 102; 117; 96 |
| The same, and the p99, for results in a channel | 96; 750 ms | 93; 1,055 ms |

The builds differ in other changes too. The other shapes, run before the last version, kept their goodput within 1.5%. A delivery costs one more lookup, and a late trace 4 more bytes; neither was measured.

On 80 machines, five runs of the version before the last had no refusal under load, against 38,657 in one run before. Placement and leadership changed in the same build, so this change's own share is unknown.
No real overload was run on those machines.

**Left open.** A stall within 3 s of an overload is refused. So can be one that a slow gateway on another machine causes without pauses, and the backlog of a moved component that its new host must serve for over a second without draining.
No test covers a move's pause. Calls that are answered before their work is done gain nothing from the third rule.
