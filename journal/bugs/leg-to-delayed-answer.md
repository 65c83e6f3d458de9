# Termination cancelled a leg whose promise's outcome was still propagating

**Found by** a model acting as tester, without a fault.

**Symptom.** A contract sends one leg to a promise. A seller resolves that, and the contract then exits. The promise has 40,000 earlier watchers, or its outcome passes 12 followers.
The buyer's leg commits, and the seller's becomes a dead letter.

**Cause.** The termination's [poll](leg-to-resolved-promise.md) does not see fan-outs, and is complete after five rounds. The outcome is the seller's work, so `await_final_messages` does not wait for it.

**Fix.** The [outcome barrier](outcome-barrier.md).

**Tests.** `proof_follows_a_message_to_a_promise_whose_outcome_passes_followers_and_fan_outs`, and `known/termination_cancels_leg_to_delayed_answer`, with and without `--followers`.
