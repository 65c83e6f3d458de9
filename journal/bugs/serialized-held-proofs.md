# Queued proofs wait for later joins, one after another

**Found by** a model acting as tester, on real processes.

**Symptom.** An escrow began five joins a second, each with a relayed result and a duration of 4 s. A hub sent it 20 proofs of unrelated contracts. They took 4 s in all.
After a leader change, or after a suspension without any fault, each took 4 s, and a timer of 5 ms had not run after 30 s.

**Cause.** An inherited event, or one that arrived behind final messages, has no element in `watch_ends`. `review_watch_end` assigns one only when the event is the head of its lane,
so it covers the [incomplete joins](proof-before-join.md) that began while the previous proof waited.

**Fix.** A join holds only the proofs of its result's callee, decider and [followers](proof-before-join-of-follower.md). The first version also let a relayed result hold every proof, which made these waits unrelated and endless.

**Test.** `known/failover_serializes_held_proofs`, also with `--suspend`, and the kernel's `relayed_result_in_a_join_holds_its_callees_proof_and_no_other`.
