# Timers behind earlier messages

## Problem

An escrow set a timer of 1 s, and a client sent the message that cancels it. The message was acknowledged at once, behind a backlog. The timer ran
first and refunded a trade that had been paid in time. Due timers shared the lane of notifications, which alternates with all senders together.

Kernel tests found five ways for a timer to overtake something saved before it was due:

| What it overtook | Events before the timer, of those expected |
|---|---|
| The backlogs of two senders | 41 of 200 |
| Messages that were saved during a suspension | 0 of 20 |
| Upgrade rejections, which are background work | 42 of 200 |
| A result and a pipelined message, whose promise had settled and was in the settlement queue behind 10,000 other watchers | 0 of 2 |
| A retry in a deferred segment | 0 of 1 |

## Within an inbox

| Option; only the last was built | Verdict |
|---|---|
| Run timers only when the inbox is otherwise empty | Steady traffic starves them. |
| Serve the inbox in arrival order while a timer is due | A periodic timer would put a light sender behind a heavy one's backlog. |
| Store an arrival number with each event | A stored format changes, and every message grows, for the few inboxes that have a due timer. |
| One snapshot of the lanes at a time, with later timers waiting for the next | The second timer also waits for events that arrived after it. |
| Each timer lists the lanes that grew since the previous one, and gives them its turns | Built. |

Timers have their own lane, which gets at least one in four of the component's turns. So a timer waits for at most four turns for each earlier event and
timer, whatever arrives later, and senders keep their fair turns. Background events inherit the timer's priority, as they do from a later call in their lane.

The lists are volatile. A new leader puts the queued timers behind the whole inbox, which is safe and late. Only a series of leaders that each last less than
the backlog could starve a timer. A timer that has suspended its component by trapping is exempt, because it must stay the next event.

Without a due timer the cost is one test of an empty map for each event. The kernel's `call` benchmark, cut to 10,000 calls a case in the dev profile, ran
3,709 million instructions before and 3,707 million after.

## Before the inbox

The settlement queue is shared by the shard and need never be empty. Waiting for the turns that it held at the due time is not enough, since a turn
queues more: the rest of a long list of watchers, and the promises that follow the settled one. Extending the wait to the queue's new end would never
finish under steady traffic. The barrier therefore tracks exactly the turns that descend from the first ones. It holds all of a shard's timers, so a
promise with 200,000 watchers delays them until it is served.

Deferred segments are not saved yet, but they can wait for seconds. Applying all of them at each timer would end deferral in any shard with a periodic
timer, so only those up to the last message for that component are applied. Deferred rejections are not: their sender's sweeper paces them, so no
order could be promised for them anyway.

A repeated rejection that is held by back-off counts from the end of its back-off. Waiting for it would make a component with 1,000 failing retry loops run
every timer 1,000 s late. Ending the back-off at each timer would let a periodic timer defeat it. A timeout ahead of a third failure is the least harm.

## Other shards

"Saved for its component" means committed in the component's shard.

| Option for a message that only its sender's shard has saved | Verdict |
|---|---|
| A timer first asks every shard to flush its channel | One unavailable shard would stop all timers, and an unreachable party is what timeouts are for. A [bounded poll](../bugs/timeout-before-payment.md) was added later. |
| Withhold every acknowledgement until the target's shard has the message | A session's window would fill behind one unavailable shard and block its calls to the others. |
| Acknowledge as before, and complete a `send` on a receipt from the target's shard | Built, with the receipts of [sequential requests](sequential-requests.md). |

A `send` from a session in another shard then takes three commits instead of one, and waits while the target's shard is unavailable. Clients ask for
the receipt, so those of release 0.1 behave as before. A session in the target's shard needs none.
A send to a promise gets no receipt, since it would wait for the resolution.

## On real processes

A component had a timer of 2.5 or 4 s and a longer backlog from the sender that then cancelled it. The cancellation won in all 11 runs, although it was delivered 0.5 to
11 s after the deadline: from Python's `send` and `start_call` and from a component, each in the same and in another shard, from HTTP with and without sessions, and from the command line.

A timer that was already queued in a store of version 1 stays among the notifications, and so has no such order.

## What the promise covers

The promise is about "every message that was saved for its component". Two kinds of event looked like exceptions.

**An upgrade's rejections** are not messages, and nobody has been told that they are saved. A timeout that runs before one tells its component what the rejection would: the outcome is unknown.
Waiting would also tie every timer of a waiter to the length of another component's storm.

**A call that a session in another shard has acknowledged** is saved in the sense of exactly-once delivery, but not yet for its component. This gap is real, and lasts one commit unless a shard is unavailable.
Under a partition either the timer or the acknowledgement must wait, and it cannot be the timer. These were reasoned about, and none is built:

| Way to make the acknowledgement wait | Cost |
|---|---|
| Withhold `Accepted` | As above: one unavailable shard fills the session's window. |
| `wait_for_ack` sends a probe with a receipt | Released programs call it in loops, and after closing the session. Each would pay a round trip, or fail. |
| A new response that opens the window, and `Accepted` once the channel has acknowledged the call | Right, and cheap for calls that are answered soon. It changes the protocol, both clients and the meaning of `wait_for_ack` during an outage. |

Until then, a caller who races a deadline has three exact means: `send`, a session in the target's shard, which HTTP and `SessionPool` use by default, or any `send` after the call.
