# A timeout ran before a payment that was confirmed in time

Found by a model acting as tester, with two triggers.

**Behind a burst: fixed.** A payment waited behind 21 MB in its sender's flow queue, of which the escrow's shard knew nothing. A shard now reports the bounds of such a queue in the commit that changes it, and a due timer waits until the queue has passed the end that was reported before. The cost: one small item for each changed queue and commit, and a timer waits up to 3 s for a shard that fails during a burst.

A model that tested this found that a stream starved due timers, because each page of 16 waited for a new backlog. All timers that are due at once now share one wait: see `known/stream_starves_timers`.

A report still takes a commit and a frame, so on an overloaded machine the scripts can lose that race, and they stay expected failures. Three further cases remain, by reading and without a test. A new leader of the timer's shard knows only the reports that reach it. Pure backlogs of retries are not reported, because each report would end their deferral. Outcomes for proxies have no known target.

**Behind a failed link: open.** For a short outage, a due timer could wait a few seconds for an answer from every shard, direct or relayed. That was not tried. For a longer one no fix is possible. Take two runs. In one, shard 1 confirms a payment while its link to shard 2 is down. In the other, there is no payment and shard 1 never returns. Shard 2 sees the same in both. It must fire the timer in the second, since an unreachable party is what a timeout is for, so it fires it in the first.

So only the confirmation can wait, and it then confirms the commit of shard 2 instead of shard 1. That confirmation exists: the result of a call, or the return of `send`. Making every acknowledgement wait would let one unavailable shard block a session's calls to all others, and would not cover a component that confirms its own send.

Tests: `timer_follows_messages_that_wait_in_the_flow_queue_of_another_shard`, `timer_does_not_wait_for_the_flow_queue_of_an_unreachable_shard`, and the expected failure `known/timeout_overtakes_payment --partition`.
