# A proof overtook a joined result

Found by a model acting as tester. An escrow joined a payer's result with a call that an upgrade had rejected. The payer's proof ran first, and a paid trade was refunded.

One upgrade rejection made the whole join background work, which no proof waits for. A repeated rejection likewise put the join into back-off, behind proofs and timers.

A join that holds a result is now queued like a result. The cost: it has no back-off, like any loop with a successful call in it. Its calls still yield to other callers.

Test: `proof_follows_a_join_that_holds_a_result_and_an_upgrade_rejection`.
