# A proof or timeout overtook a retried result

Found by a model acting as tester. An escrow that used `retry_on_upgrade()` refunded paid trades. The result reached the author's promise only when a hidden handler ran, behind proofs and timers that had arrived meanwhile. That handler also wrapped the callee's `Terminated` as a third party's.

The kernel now passes every outcome except `Upgraded` straight to that promise. This covers compiled modules too.

A model that tested this fix found that a timer still overtook the result if another component had made the call: the timer's barrier knew no path from that promise to its attempt. The promise now records that it waits for the attempt, as a follower does.

Tests: `proof_and_timer_follow_the_result_of_a_retried_call`, `timer_follows_a_result_that_reaches_the_retried_call_of_another_component`.
