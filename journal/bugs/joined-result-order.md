# A proof overtook a joined result

Found by a model acting as tester. An escrow joined a payer's result with a call that an upgrade had rejected. The payer's proof ran first, and a paid trade was refunded.

One upgrade rejection made the whole join background work, which no proof waits for. A repeated rejection likewise put the join into back-off, behind proofs and timers.

A join that holds a result is now queued like a result, and its back-off ends when a proof or a timer arrives. At first only the leader's memory listed such joins, so they were overtaken for up to 1 s after a leader change. They now have a table, which costs one row for each back-off of such a join.

The first fix gave these joins no back-off. A model that tested it showed a loop of 100,000 attempts in 5 s.

Tests: `proof_follows_a_join_that_holds_a_result_and_an_upgrade_rejection`, `join_with_a_result_backs_off_until_a_proof_or_a_timer_arrives`, `known/new_leader_delays_joined_result`, `known/timeout_overtakes_join_after_failover`.
