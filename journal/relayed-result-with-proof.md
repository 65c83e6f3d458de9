# A relayed proof overtakes its component's relayed result

**Open.** Found by a model acting as tester, without a fault.

**Symptom.** A contract answers with a settled promise whose value holds a third party's proof, and exits. An escrow watches that answer, and then asks for the contract's proof through a follower. The proof runs first.

**Cause.** `relay_origin` keeps only the [first decider](result-with-proof-order.md) of a chain, so the result does not name the contract. Both notifications have `Source::AnyComponent`, and keep their order of arrival.

**No code was tried.** Storing the last follower as well would pass the test, but not a case with the contract in the middle of a chain. A fix needs every follower of an outcome, and a chain has no bound.
The [outcome barrier](outcome-barrier.md) does not apply: the proof exists before the escrow watches either promise. A Bloom filter of followers in each origin would bound the size, but changes every promise's row.

**Test.** The expected failure `known/relayed_proof_overtakes_relayed_result`.
