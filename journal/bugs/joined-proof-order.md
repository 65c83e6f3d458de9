# A proof in a join overtook a watched result

Found by a model acting as tester, without a fault. One delivery watched a settled promise of another shard, and made two joins of the contract's monitor with a call. The first join ran before the result.

The arrival of the second join released the first from its wait for pending watches. Since [held results form a lane](held-result-order.md), nothing ends that wait early.

Test: `known/joined_proof_overtakes_result`.
