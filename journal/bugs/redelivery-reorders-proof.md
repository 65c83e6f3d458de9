# A redelivered letter with a proof fell behind later letters

**Found by** a model acting as tester, on real processes.

**Symptom.** Five messages of a contract and then its proof were dead letters of an escrow. The fourth held a third party's proof. After `--redeliver-all` it ran last, after the contract's proof.

**Cause.** Letters share the lane of notifications, which keeps their order. One with a proof went to its requester's lane instead, so that it could wait for a join that completes in the former.

**Fix.** Only a letter whose cause is a wait for a join still does. Any other had passed its flush and its joins before it failed. The cause is recognized by its text, which the letters of 0.4's timeout have too.
Deciding by the present joins was rejected: that needs a flush, during which the later letters would have to wait somewhere.

**Test.** `redelivered_message_with_a_proof_keeps_its_order_among_the_letters` failed without the fix, and replaces the script, which held in both of its modes.

**Cost.** None. Later letters still pass a message that an operator has skipped at a join, as later messages did at the skip.
