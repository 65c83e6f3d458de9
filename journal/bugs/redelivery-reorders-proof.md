# A redelivered letter with a proof fell behind later letters

**Found by** a model acting as tester, on real processes.

**Symptom.** Five messages of a contract and then its proof were dead letters of an escrow. The fourth held a third party's proof. After `--redeliver-all` it ran last, after the contract's proof.

**Cause.** Letters share the lane of notifications, which keeps their order. One with a proof went to its requester's lane instead, so that it could wait for a join that completes in the former.

**Fix.** All letters share a lane of their own, in which one with a proof can wait. The first fix kept them in the lane of notifications, and [caused a worse bug](redelivered-proof-passes-result.md).

**Test.** `redelivered_message_with_a_proof_keeps_its_order_among_the_letters` failed without the fix, and replaces the script, which held in both of its modes.
The tester found it narrower than the script, so `letter_with_a_proof_precedes_the_later_letters_and_the_proof_of_its_sender` adds the sender's proof and the running escrow.

**Cost.** That of [the second fix](redelivered-proof-passes-result.md).
