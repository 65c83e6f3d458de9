# A decision committed after its deadline

**Found by** a model acting as tester, on real processes and without a fault.

**Symptom.** A market had a backlog from another sender. A confirmation that was sent 2 s after the deadline committed the trade. In a second case the market had no credit for an unavailable archive, and the
escrow had no verdict 25 s after the deadline.

**Cause.** The deadline took effect only when its handler ran. It was an [unordered timer](../design/unordered-timers.md), which gives its turns to earlier events, while other senders' later messages keep theirs.

| Option | Verdict |
|---|---|
| Compare the wall clock in `commit` | A timeout is in service time, the stored `Decision` would change, and built modules would stay wrong. |
| A new syscall that asks whether the timer is due | Built modules would stay wrong. |
| Only let the deadline run first | It narrows the window. The timer can still wait for a settlement, and a call can get the first turn after a resumption. |
| Let the kernel abort when the timer fires | It would change a resolver that a yielded delivery may have read, and act for a suspended component or before a restore hook. |
| **Abort when a due deadline is cancelled, and give deadlines their own lane** | Built. |

**Fix.** Every SDK's `commit` cancels the timer and then uses the resolver. If the timer has the SDK's handler and was due at the delivery's start, the cancellation now fulfils the resolver with `Aborted`, so `commit` finds it stale.
That is part of the delivery, so a rollback leaves the timer pending. A queued event can therefore no longer commit, and the deadline has no reason to follow one: it joins `Lane::Deadlines`, which waits for nothing.
A deadline that 0.4 has already queued stays among the unordered timers, and the first rule covers it.

**Tests.** `queued_commit_succeeds_exactly_if_it_runs_before_the_deadline`, `commit_fails_after_the_deadline_even_if_the_timer_has_not_fired` and `deadline_passes_messages_that_wait_for_credit` failed without the fix.
Both original scripts held with it. The first now uses a suspension, because the new lane alone would pass its backlog, and also runs a module of the 0.4 SDK.

**Cost.** An answer that was saved in time loses if it is still queued at the deadline, so a backlog that exceeds the timeout aborts trades that used to commit late. The kernel knows one value of the SDK, which a test of the SDK compares.

## Left open

Other unordered timers still wait behind an earlier event that lacks credit, and behind one of their own kind (`core/outage_holds_unordered_timer`). Letting them pass was not tried: under ordinary backpressure
a zero delay would no longer follow the saved messages. It would have to depend on whether the queue's shard is unavailable.
