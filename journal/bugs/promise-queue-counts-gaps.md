# A client's call to a promise was refused below the limit of its queue

**Found by** the simulator, with streams and moves, in seed 65: `promise_queue_length=14 exceeds limit=8`, though fewer than 8 other messages had been sent to that promise.

**Cause.** The check took the distance between the queue's bounds for its length. A move takes its component's messages out of the middle of a queue, and appends them again if it returns.
The gaps counted for as long as an older message kept the start in place. Release 0.4 has the same check. Since the [proof of an exit waits for such messages](leg-to-unresolved-promise.md), an exit can leave gaps too.

**Fix.** If the bounds reach the limit, the leader counts the rows, up to the limit. It remembers how far it has counted, so a client that repeats a refused call causes no further reads.
A stored count was rejected, because it changes the row of every promise and needs a conversion.

**Test.** `consumer_reads_each_committed_event_once_and_in_order`, whose seed 65 failed without the fix. There is no scripted test yet.

**Cost.** The first call to a full queue after a change of the leader reads up to 16,384 messages in one step. The error reports the limit plus one, even if the queue is longer.
