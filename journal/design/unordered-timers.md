# Unordered timers have their own lane

## Problem

An ordered timer waits without a limit for every shard that can still deliver to its component. That is right for a deadline, and wrong for a watchdog,
which exists for the outage. Two programs cannot be written with ordered timers alone:

- A hub's periodic work stops whenever any shard that references the hub is unavailable.
- A join's last member is resolved by the component's own timer, and a message with a proof waits for that join. The timer follows the message, so nothing runs.
  In 0.3 a limit of 10 s broke this cycle, by letting the proof overtake the join (`known/incomplete_join_stops_timers --own-timer`).

## Options

| Option | Result |
|---|---|
| Keep 0.3's rule: a delay under 10 ms asks no other shard | Rejected. The guarantee then depends on a number, and a 5 ms deadline overtakes a payment (`known/short_timeout_overtakes_payment`). |
| Skip the flushes, and share the lane of ordered timers | Rejected. A lane is first in, first out, so one ordered timer that waits for a message holds every later watchdog. |
| An own lane that follows nothing | Rejected. A zero delay is how components split a large job, and in 0.3 it followed the saved messages. Lanes take turns, so such a timer would pass a backlog of 200 messages after the first. |
| **An own lane that follows what can run now** | Chosen. |

## Design

`SetUnorderedTimer` is a new syscall, because the guest ABI only grows; a flag in `SetTimer` would have changed its encoding. A zero delay means the same, so modules of 0.3 keep their batches running.

Both lanes use the same stored marks (`time/timer_order.rs`), in two tables. An unordered timer gives its turn to the first marked lane that can advance, and runs if there is none.
Each lane also marks the other, so two timers that are both ready run in the order of their deadlines. Marks point only backwards in time, so they form no cycle.

One trap: an unordered timer leaves behind the marks that it passed, and a lane's indexes restart at 0 once it is empty. A stale mark with a high index would not apply to the next timer, so
a new mark lowers it.

A delivery that waits for [credit](../../docs/scheduling.md#flows-and-credit) still holds the timers behind it, of both kinds. Otherwise a timer that sends would escape the backpressure.
