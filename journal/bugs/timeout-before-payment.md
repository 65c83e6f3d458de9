# A timeout ran before a payment that was confirmed in time

Found by a model acting as tester, with two triggers. Release 0.4 fixes all of the cases below: an ordered timer [waits for the shards that reference its component](../design/reference-trees.md),
without a limit. The rest of this entry describes 0.3, whose polls and reports are gone.

**Behind a burst: fixed.** A payment waited behind 21 MB in its sender's flow queue, of which the escrow's shard knew nothing. A shard now reports the bounds of such a queue in the commit that changes it, and a due timer waits until the queue has passed the end that was reported before. The cost: one small item for each changed queue and commit, and a timer waits up to 3 s for a shard that fails during a burst.

A model that tested this found that a stream starved due timers, because each page of 16 waited for a new backlog. All timers that are due at once now share one wait: see `known/stream_starves_timers`.

**Behind a late report, a leader change or a short outage: fixed for timers of 10 ms or more.** A report takes a commit and a frame, and a new leader knew no earlier report. A due timer now polls every shard. Each answers with the end of its channel, and repeats its reports for a new leader. The timer waits up to 3 s for the channels to arrive up to those ends.

The cost: two frames for each shard and poll. All due timers of a shard share a poll, and each shard beyond 17 adds 1 ms between polls. Any unavailable shard delays a timer by 3 s, unless a poll in the last 3 s already lacked its answer. A busy shard delays it too: in the simulator's `broadcast` offence, a polled timer took 82 ms, against an isolation bound of 69 ms.

The first attempt polled for every timer. That slowed chains of 1 ms timers, and failed that bound and two kernel tests. So shorter timers do not poll, and `known/payment_waits_for_unrelated_backlog`, whose deadline is 1 ms, can still lose its race. It usually wins, so `known/short_timeout_overtakes_payment` shows this with an outage of 1 s. No further fix was tried: a short timer that waits for a poll is late by the outage, which `known/poll_delays_short_timer` forbids.

**Behind retries: open, and not reproduced.** Commit `393afaf1` reported a queue of pure retries when its peer polled, and deferred the report with the retries. It was undone, because its kernel test passed without it too: 3,000 or 12,000 retries behind a failed link preceded the timeout in every variant that was tried. Why they did is not known.

By reading, and without a test, three backlogs are not reported. A report of pure retries would end their deferral. Outcomes for proxies have no known target. Nor do the waiters that a settled promise has yet to serve.

**Behind a long outage: open.** No fix is possible. Take two runs. In one, shard 1 confirms a payment while its link to shard 2 is down. In the other, there is no payment and shard 1 never returns. Shard 2 sees the same in both. It must fire the timer in the second, since an unreachable party is what a timeout is for, so it fires it in the first. A second model checked this. It holds for an outage longer than the timer's wait, whatever that wait is, and for none of the other triggers.

A third model agrees, with one qualification: the argument shows a conflict, not an impossibility. A timer that waited for every shard, as [a proof does](delayed-follower.md#without-limits), would keep the order. A proof can do that because it promises no time. A timer is the only way out of a wait for an unavailable shard, so it cannot.

So only the confirmation can wait, and it then confirms the commit of shard 2 instead of shard 1. That confirmation exists: the result of a call, or the return of `send`. Making every acknowledgement wait would let one unavailable shard block a session's calls to all others, and would not cover a component that confirms its own send.

Tests: `timer_follows_messages_that_wait_in_the_flow_queue_of_another_shard`, `timer_does_not_wait_for_the_flow_queue_of_an_unreachable_shard`, `timer_follows_a_message_that_a_short_outage_delays`, `timer_follows_a_burst_whose_reports_reached_a_previous_leader`, `known/timeout_overtakes_payment --partition`, and the expected failure with `--long`.
