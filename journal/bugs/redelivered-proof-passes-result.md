# A redelivered proof passed the terminated component's result

**Found by** a model acting as tester, on real processes, in its check of [an earlier fix](redelivery-reorders-proof.md).

**Symptom.** A contract sent an escrow the promise of its payment, fulfilled it and exited. That message and the contract's proof became dead letters. After `--redeliver-all` the escrow got the proof before the payment.
With the proof in a message, the earlier fix had caused this. With the escrow's own monitor, 0.4 has it too.

**Cause.** Letters joined the lane of notifications, which waits for no flush and no join. We had assumed that a letter's proof has had its turn already. But an earlier letter makes its watches only when it is redelivered.

**Fix.** All letters of a component join `Lane::Redeliveries`, and a proof there waits like any other: for a flush, for joins, and for the queued results. The flush begins only when the letter is first in its lane,
and probes even for a private proof, whose invariant covers no later watch. A proof in another lane follows the letters, and so their watches. If the two wait for each other, that proof runs first.
The special case that recognized a skipped wait by its text is deleted.

The requester's lane would not do: each command has another, and it cannot hold a handler's letter in order with them. The lane of notifications cannot wait, because the awaited results join it.

**Tests.** `proof_follows_the_result_of_a_watch_that_an_earlier_redelivery_makes` and `redelivered_proof_that_waits_for_a_join_holds_later_letters_until_it_is_skipped`. They were not run without the fix; the tester's script showed the bug, and holds with the fix for a message and a monitor, each with a join and a plain watch.

**Cost.** A new variant of `Lane`, and a flush for each letter with a proof. A letter that waits for a join holds the later letters and the component's other proofs, until the join is complete or an operator skips it.
Letters that an earlier release had already queued stay in their lane.
