# Cuts without clocks

## Problem

Clients carry causes between shards, so every group must capture before any group releases a response that its own capture lacks. [Scheduled cuts](scheduled-cuts.md)
inferred that order from bounds on the leaders' clocks, and [were wrong](../bugs/slow-clock-breaks-cut.md) when a clock was slow or paused.

| Option | Outcome |
|---|---|
| Repeat the clock check until the bounds before and after the capture both fit the window, and widen windows after a failure | Reasoned only. It still assumes that an error does not reverse between two samples, as it does when a virtual machine's clock catches up, or when the command's clock pauses too. |
| Keep the schedule, and prove the order with further readings inside the window | Reasoned only. Every window must then outlast the worst stall. |
| Hold until all groups have captured only after a clock has contradicted its samples | Rejected: the wrong cuts were those without a contradiction. |
| Always hold until all groups have captured | Built. It also deletes the estimation of clocks. |

A schedule saves nothing when no leader stalls: its window was one round trip long, and so is the time from a leader's `Hold` to its `Resume`.

## Protocol

1. `GetStatus`, and `Prepare` for each leader that lacks the cut. This repeats, five times at most, until all are prepared and none has answered 10 ms later than the median.
   No response is held yet, so an election or a stall in progress delays only the backup.
2. `Hold`: the leader captures, holds its responses, and answers at once with its position. A marked frame has the same effect earlier.
3. Once all have answered, `Resume` with that position. A leader that has held ever since releases its responses, and confirms with a commit, which shows that it had no successor.

**Invariant:** each capture precedes its answer to `Hold`, which precedes every `Resume`, which precedes every held response. A leader's clock only limits its hold to
500 ms, and a hold that ends in that way fails the cut. So a wrong clock can neither break a cut nor keep the next from succeeding.

`Resume` names the position because a delayed duplicate of `Prepare` and `Hold` could make a successor capture after the other groups have resumed.

## Cost

- A leader that stalls between its last status and its answer to `Hold` delays the responses of every shard, for 500 ms at most. Before, it delayed only its own.
  Step 1 makes that rare, but it was not measured at 80 nodes.
- A backup token is charged for that time. After a hold of 500 ms during which responses waited, its next cut follows about 16 s later.
- Each group gets five requests for a cut instead of two, and commits one more entry. The lead time of 300 ms is gone.
