# Backpressure from inner components

[Credit](flows.md) has since replaced the quotas and pauses described here.

## Problem

An overloaded `settlement` run had only 1,444 refusals while its latency reached two minutes. We sampled each shard's
queue every 3 s to find the backlog. All figures are single runs of a development build, on three local nodes pinned to
one core each, on a machine with a load average near 90. Queue lengths are meaningful; rates are rough.

The backlog was in both places:

- Most was in the client. A session sends at most 4,096 unacknowledged commands, and the shard admits them as it
  delivers, so the excess waits without any refusal. Open-loop latency counts that wait.
- Up to 37,000 events were in one shard. Trades enter at contracts whose own queues are empty, so nothing was refused. The
  sender quota acted only beyond 16,384 events, and then it paused the contracts.

## Options

| Option | Verdict |
|---|---|
| Limit a session's pending calls | Reasoned only. Subscriptions stay pending for hours, and sessions are not limited. |
| Lower the quota | Reasoned only. A pause also delays the notifications that finish admitted work. |
| Close a component's ingress for a fixed time after it sends to a long queue | Reasoned only. One slow component could then close the hub. |
| Marks that each buy four refusals, and that move upstream without multiplying | Built: `kernel/src/flow_control/congestion.rs`. |

A queue is long if its length times the shard's runnable components exceeds 4,096, which bounds the wait under round
robin. We did not tune that number or the four refusals.

## Results

`settlement --scale 0.02 --rate 60000`, about 2.5 times the capacity:

| | Longest shard queue | Messages/s, most samples | Throttled | Refused | Peak memory |
|---|---|---|---|---|---|
| Without marks | 37,422 | 19,000 to 26,000 | 88,097 | 0 | 314 MB |
| With marks | 969 | 16,000 to 30,000 | 0 | 466 | 256 MB |

The first run was stopped before its check. Few refusals suffice, because each halves a session's window. In the
kernel's test, with the bottleneck two hops behind the entry, marks cut the queue from 12,830 to 4,200 with the same
19,980 deliveries.

With marks, at scale 0.1, for 5 s at three times the closed-loop rate:

| | Closed loop | Overloaded | Longest shard queue | Refused | Peak memory |
|---|---|---|---|---|---|
| `hub` | 34,800/s | 35,200/s | 1 | 0 | 141 MB |
| `call` | 72,400/s | 87,700/s | 7 | 0 | 195 MB |
| `chain` | 22,700/s | 17,700/s | 1,886 | 1,110 | 115 MB |

The checker passed on every run with marks. `chain` lost 22%, which may be noise or the resends: each refusal makes the
client repeat its whole window, 50,000 commands in all. We did not time admitted calls apart from their wait in the
client; the queues above hold a few tenths of a second of work at most.

## Runaway components

The quota counted only messages. The audit's component that doubled its timers gained 23,000 events a second, and one
that doubled 500 KB messages gained 160 a second. With timers and sizes counted it measured 1,200 and 8. Throttling never
stops a component; the [storage quota](storage-quota.md) does.
