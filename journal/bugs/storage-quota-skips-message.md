# The storage quota made an escrow skip its commit

**Found by** a model acting as tester, on real processes. The manual admitted it.

**Symptom.** An escrow was at its storage quota. Its `commit` became a dead letter, and the contract's proof then made it refund. The other escrow committed.

**Cause.** The quota was a trap, and a trap consumes its event unless the method is `#[must_complete]`. But fuel and memory depend on the event, and the quota on everything that was stored before it.

| Option | Verdict |
|---|---|
| Suspend the component | One message would stop the calls that free storage, and a queue that drains by itself would still need `resume`. |
| Block every lane and retry each second, as for disk space | The same, and a shard with such a component is never idle. |
| **Hold only that lane, and retry when the usage has fallen** | Built. |

**Fix.** The delivery is discarded and its lane is held. The proof of its sender and the ordered timers already follow that lane. `inspect` and `list --problems` show the cause, and `resume --skip` makes the event a dead letter.
A component's call waits too, because its caller may have exited.

A client's call is still rejected as `Trapped`. Its session stores that outcome, and nothing acts on the assumption that it ran. If it waited, it would hold the same client's calls that free storage.

**Tests.** `saved_message_waits_at_the_quota_and_runs_before_its_senders_proof_once_there_is_space` and `operator_skips_a_message_that_waits_at_the_quota`, which failed without the fix. The tests of runaway components
now assert the wait, with the same bound on storage. The simulator's model permits the quota's trap only for a client's call.

**Cost.** A runaway component keeps its queue, and its ordered timers stop, until an operator acts. One waiting handler holds the component's other notifications.

## Two regressions

A model acting as tester found both, on real processes.

**A `Decision` committed 13 s after its deadline.** An unrelated unordered timer waited at the head of the lane that the deadline shares. Such a timer now moves to the lane of the ordered timers, and waits there.
Letting it trap would lose it, and setting it again would poll. The cost: ordered timers that are already queued pass it. Test: `unordered_timer_passes_one_that_waits_at_the_quota`.

**A cancelled timer kept its lane held,** because only a fall in the usage ended a wait. The cancellation now ends it. Test: `cancellation_ends_the_wait_of_a_timer_at_the_quota`.

Neither test was run without its fix.

## Left open

A client that exits after the acknowledgement never reads `Trapped`. Its call does not run when space returns, and leaves no dead letter. `admitted/quota_rejects_saved_call` shows that.
