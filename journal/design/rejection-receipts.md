# Stored pages of rejections, receipts, and yielding to an overloaded foreground

## Problem

A hub upgrade shortly after a failover stalled callers for 2 to 9 s, because the successor's thread was overloaded and the storm did not notice.

| Cause | Effect |
|---|---|
| A foreground item ends the deferral of its channel. With few shards, every channel has one every millisecond. | Each page of rejections was applied in foreground time, with two cold reads for each promise. Its notifications were then logged, stored and read back. |
| The retry window forgot the retries that had not arrived within 50 ms. | The hub sent 160,000 rejections a second to shards that delivered a tenth of that. |
| Background work kept a quarter of a saturated thread. | A backlog that the thread could just have worked off grew instead. |

The kernel test `foreground_traffic_neither_applies_a_slow_shards_rejections_nor_returns_their_credit` shows the first two.

## Decision

- **A page is stored as one row when it arrives,** and a task of the class `Retry` applies 16 promises in a step. No event is ordered behind an upgrade's rejection, so nothing has to force it.
  The rejections of a shared promise's followers travel as pages too, which the receiver merges.
- **Each step returns a receipt.** The hub frees a slot when the receipt arrives, and counts the retry from then until it is served. A waiter that does not retry therefore needs no timeout.
- **A shard without a receipt for 150 ms holds no slots.** Its pages are then sent freely, which costs it one row for 64 promises.
- **While every turn leaves foreground work over, background work gets 0.1 ms of a turn instead of 0.5,** for up to 10 s. [A later rule](quiet-upgrades.md) includes this one.

## Result

`settlement --scale 0.2 --rate 12000` on three nodes and six cores, with a leader's node paused for 2 s from under 1 s before the upgrade. The failure detector still took 0.7 s.

| | Slowest call, s | Refusals |
|---|---|---|
| Before | 4.6; 6.5 | 1,645; 22,873 |
| After | 1.2; 4.6 | 0; 15,660 |

At 20,000 messages/s the two survivors are overloaded without any storm: 11.3 s with durable resolvers, 8.9 and 9.5 s with these changes, and 20.7 and 9.3 s before. So the rest is the successor's capacity.

## Rejected

These were only reasoned about.

| Option | Why not |
|---|---|
| Receipts alone, with two pages outstanding for each shard | It bounds the forced work, but skewed waiters would get 128 rejections in a round trip, which can take 120 ms with batched frames. |
| A second channel for background items | Reference counts rely on one order between two shards. |
| No window, with the waiters' shards pacing themselves by acknowledgements | A foreground item makes the hub acknowledge retries that it has only queued. |
| Acknowledgements as receipts | The same, for rejections. |
| Yielding without a time limit | Exits produce sweeps in proportion to the foreground work, so a lasting overload would let them grow without bound. |

## Details as of 0.4

An upgrade's rejections leave in pages of 64, which the waiters' shard stores until it has time to deliver them. Only as many are outstanding as keep the component busy with retries: 256 to 8,192.
A shard that delivers none for 150 ms, or a component that serves none, holds no other waiter.

Retries stay in memory, unacknowledged, until their turn. A foreground message on the same channel moves them to their inbox.

From the third consecutive rejection on, a handler runs after a back-off that doubles from 1 ms to 1 s. If a component's rejected calls keep multiplying,
their delays add up, which slows it to one rejection a second for each callee. A new proof ends the back-off of its receiver's `Failed` rejections.
If they multiply, or the proof is in an upgrade's arguments, it does so only for calls to the terminated component and for its errors.

A settled promise serves 128 of its waiters at once, and the rest as a task of its owner. That delays no other promise. A timer or a
[termination proof](../../docs/ordering.md) waits for the task only if it may reach their receiver. Waiters that are added later prolong neither wait.
