# A follower's proof runs before a join of its result

**Found by** a model acting as tester, on real processes and without a fault.

**Symptom.** An escrow calls a contract through a tail call or a pipelined call, and joins the result with a price that takes 2 s. The contract relays a bank's answer, and exits 0.5 s later. Its proof runs before the join.

**Cause.** Since joins [stopped holding unrelated proofs](serialized-held-proofs.md), they held those of `row.callee` and `origin.decider`. The contract is neither: it is in `origin.followers`.

**Fix.** A join holds the proofs of those followers too. An origin names [at most 16](relayed-result-with-proof.md), and no component that only made a tail call in the middle of a chain.

**Test.** `known/proof_overtakes_join_of_follower`, also with `--pipelined`.
