# A proof overtook a contract's final error

Found by a model acting as tester, without a fault. An escrow retried a call until the contract answered `already settled` and exited. The proof ran first.

Only a fulfilled promise counted as a result, so the proof did not end the back-off of that error. It now ends the back-off of all its receiver's `Failed` rejections, because a promise does not record who decided it. A timer does not. A proof that recurs in a retry loop does so only once, or loops would end each other's back-off.

The first attempt left the released errors in the lane of rejections, which no proof follows. They now join the lane of results.

The cost: a row for each back-off of an error, an early retry at each new proof, and normal priority for those handlers.

Tests: `error_backs_off_until_a_proof_arrives_but_not_a_timer`, `known/proof_overtakes_final_error`.
