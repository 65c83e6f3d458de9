# Batching a retry storm, and pacing it with one window

The aim was to halve the time in which 200,000 waiters resubscribe, and to replace the rates that paced them. The rates are gone, and skewed
waiters, a shared promise and a saturated hub no longer stall a storm. **The hub's CPU time for a waiter fell by 13%, not by half.**

## What one waiter costs at the hub

Counted from the code, for one rejection and its retry. Log bytes are measured.

| | Before | After |
|---|---|---|
| Channel items sent | 1 | 1/64 |
| Rows scanned; rows logged | 1; 2 | 1; 2 |
| Rows created and removed in the cache (lane, event, charge) | 3 | 0 |
| Scheduler steps | 1 | 1/16 |
| Copies of the message and the object's record for the guest's input | 2 each | 1 each |
| Guest entries; syscalls; memory resets | 1; 4; 1 | 1; 4; 1 |
| Log bytes | 116 | 104 |

**The roofline.** By samples, the guest's own code was 26% of a waiter and the engine about 9%. Its two rows, with the scan of the old resolver,
their key filter and their way through the overlay and the write buffer, were about 20%. So 55% remains even if the rest of the kernel costs nothing.
Halving needs a cheaper guest or fewer rows; batching what surrounds a delivery cannot do it. We had expected the inbox to be a larger part.

## Each change

µs of the leader's thread in `vatwork-shard-bench`, with thin LTO: the median of 6 storms of 40,000 waiters, and of 10 runs of `hub`. The machine was
loaded, and one build varied twofold within minutes, so the four builds ran **at the same time on one core**. Each row includes those above it.

| Build | Waiter | Range | `hub` call |
|---|---|---|---|
| `03f9dcb` | 10.8 | 10.1-13.1 | 7.75 |
| Pages and the window, and also the new scheduler, flows and shared bodies | 10.7 | 10.0-12.9 | 8.46 |
| Inbox bypass, and also the new admission | 9.8 | 9.1-11.9 | 8.10 |
| Input encoded from the rows; kept slots not validated again | 9.4 | 8.9-11.2 | 7.89 |

- **Pages.** One item rejects up to 64 promises of one shard. Its own gain was not separated from the scheduler's cost, which it about cancels.
- **Inbox bypass.** A message stands in for the head of its empty lane while the ordinary delivery runs, and joins the lane only if it yields or must wait.
  A second delivery path was the first idea. It would have repeated every quota, trap and suspension rule. Retries and clients' calls use the bypass;
  other remote messages do not, because their frames are not applied in their target's task.
- A waiter still costs its own shard about 2.5 times what it costs the hub, and 5% more than before. With few shards they set the pace.

## Pacing

| Removed | Replaced by |
|---|---|
| Floor and ceiling of the rejection rate, the delay limit, the mean delivery cost, the limit of unacknowledged items | A window of 8,192 rejections whose retries the hub has yet to serve |
| The sweeper's tick and credit, floor and ceiling of the clean-up rate | Tasks of the holder, in the classes `Retry` and `Sweep` |
| The deadline of deferred segments, which another peer's traffic could reset for ever | A task in the class `Retry` |
| Reading the next window ahead | Nothing: the thread is busy with retries meanwhile |

- A waiter need not retry, so every 50 ms the window forgets the retries that have not arrived. Counting acknowledgements instead fails, because any
  foreground item makes a shard acknowledge rejections that it has only queued.
- The sweep never waits for a destination. Its cursor runs through the destinations in order, so waiting for one would hold all. A page without room
  is one row in its flow's queue.
- Deferral stays. Without it the window's standing queue is logged and deleted again.

Simulated rounds until 40,000 waiters in 8 shards have retried, with 0.5 ms of background work in a round:

| Even | 90% in one shard | A quarter in the hub's | Following one promise | Watching one promise | Hub saturated | A waiters' shard saturated |
|---|---|---|---|---|---|---|
| 1,259 | 1,610 | 1,651 | 1,340 | 1,160 | 1,259 | 1,259 |

A round gives background work its budget whatever the foreground does, so the last two show only that nothing starves. Skewed waiters are about 30%
slower, because the busiest shard has more work than the hub had.

## Fan-out

Every delivery and frame used to run up to 0.2 ms of one settlement queue, and all timers and terminations waited for it. Now a promise gets one turn
of 128 subscribers in its owner's order, and the rest is a task of that owner. The stored rows are unchanged; owners are volatile.

- A termination waits for the settlements that its component began, and for forwarded messages if it may have any.
- A timer waits for the cascades that can reach its component. They are found from its watchers and their promises' wait edges, because the
  subscribers are too many to read. With more than 256 of those, or a follower that has no edge, it waits for more than it must.
- The fan-out of an upgrade's rejection holds no termination. It first held no timer either, and a timer then overtook the rest of its own component's rejections.

## What failed

- **Rejections counted as 128 bytes of a channel's window.** About 2,400 could then be deferred, and a bystander's frame made the receiver apply them
  all at once. Its worst call in the simulator went to 47 ms. At 1,024 bytes it was 35 ms, but every page then went through the flow's queue. They count as 512.
- **One deferred page in every slice.** With a slice of 0.1 ms a shard queued 64 notifications for each 7 that it delivered. No simulated test
  noticed; we found it while looking for the slowdown below. A feeder now waits for the deliveries of its previous step. Letting each refused step count as one
  delivery, to prevent starvation, still let the queue grow by a seventh; only a lack of any delivery ends the wait now.
- **Instruction counts.** `vatwork-shard-bench` crashes under Valgrind, in `rustix`'s search for the vDSO, and the machine has no hardware counters.

## Three real nodes on two cores: slower

`settlement --scale 0.2 --rate 1000 --duration 2`: 40,000 waiters, with all nodes and the generator on the same two cores of a loaded machine. That measures
the CPU time of every shard and replica together, not the hub's. The checker passed in each run. Builds alternated.

| Build | From the switch to the last retry, s | `b6abed9` in alternation |
|---|---|---|
| With the bypass | 8.6; 6.2; 5.3 | 5.4; 4.9; 2.9 |
| Also the first version of the feeders' wait | 4.9; 6.2; 5.4 | 3.1; 3.3; 5.0 |

**Here the storm is about 1.4 times as long as in version 1, and the cause is not established.** The cores were saturated, and the profile is led by
rows on their way to RocksDB. The builds differ by much more than this entry's changes. The clean-up often ended before the storm, so the hub had sent
every rejection long before the waiters served them. Our guess: foreground frames end the deferral, the waiters' shards acknowledge what they have only
queued, and the recount forgets it, so their inboxes fill and are stored. Credit for a shard's queued rejections would test that.
No run had a machine for each node. One run of `fan-in --scale 0.05 --waiters 20000 --rate 1500` on the same two cores passed the checker and
recovered in 1.3 s; version 1 was not run beside it.

## Review

Two faults were reproduced and fixed. Neither lost or repeated anything.

- **A bypassed retry could strand an execution slot.** If its component had a reserved slot and the retry yielded with no other slot free, the
  component was blocked and never used the reservation. With one slot the shard stopped after 10 of 100 retries; with the default of 8, all
  have to be stranded at once. A first test passed, because the feeders' wait hid the fault until unrelated notifications were delivered. Such a retry now joins its lane.
- **The recount took the whole inbox for retries.** With 8,192 ordinary messages queued and one unrelated retry in each 50 ms, it freed nothing:
  8,264 of 24,000 waiters that do not retry were told in 400 ms. The window now counts the retries in the inbox.

Suspected, and found sound by reading: the cursor and its version 1 rows, the indexes of inherited settlements, a timer that is loaded again while it is held,
followers without an edge, and the slots that a written record keeps. A test now covers a bypassed retry that suspends or terminates its target before a failover.

Left as they are, and not reproduced:

- A terminated component with any charge waits while any promise of its shard has messages to forward. Version 1 waited for the whole queue.
- A proof follows messages, but not always results: a fan-out in the receiver's shard can be overtaken, as in version 1. So can one that a new leader
  inherits, because its items then use another sender's flow.

## Not built

- **Resolvers in packed rows** would save about 11% of the hub's thread by the profile, and half of the rows on every replica. Every reader of
  reference tables would have to expand them, and a lone resolver would rewrite its neighbors.
- **One transaction for a run of deliveries**, with a replay after a trap, would save about 5%.
- **Bypassing the inbox for notifications** would help the waiters' shards, but charges their handlers to the shard and not to them.
- **Keeping deferred segments encoded** would save about 3% in cache misses, and needs a flag for each segment.
