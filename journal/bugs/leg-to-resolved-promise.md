# Termination cancels a leg to a promise that is already resolved

**Found by** a model that checked [the argument for unresolved promises](leg-to-unresolved-promise.md), on real processes without faults.

**Symptom.** A contract sends one leg to a reference and one to another shard's promise, which was resolved 2 s earlier. It exits in its next delivery. All five buyers' legs arrived, and none of the seller's.
With both shards on one node, the one run that was tried delivered both.

**Cause.** The contract's shard subscribes to the promise only at the send. The proof waited for the acknowledgement of that subscription, but not for its answer.

**Fix.** The proof of a component that has sent to another shard's promise waits for a [poll](poll-misses-payment.md), which follows the subscription and its answer.

**Cost.** That poll, which any unavailable shard delays. It first ended after 3 s, so that a longer outage still cancelled the leg. It now [has no time limit](delayed-follower.md#without-limits).

**Tests.** `proof_follows_a_message_to_a_promise_that_another_shard_has_resolved`, `proof_follows_a_message_to_a_resolved_promise_whose_shard_is_unreachable_for_long`, `known/termination_cancels_resolved_leg`.
