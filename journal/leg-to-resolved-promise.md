# Termination cancels a leg to a promise that is already resolved

**Found by** a model that checked [the argument for unresolved promises](leg-to-unresolved-promise.md), on real processes without faults.

**Symptom.** A contract sends one leg to a reference and one to another shard's promise, which was resolved 2 s earlier. It exits in its next delivery. All five buyers' legs arrived, and none of the seller's.
With both shards on one node, the one run that was tried delivered both.

**Cause.** The contract's shard subscribes to the promise only at the send. The proof waits for the acknowledgement of that subscription, but not for its answer.

**Open.** Left to try: holding the proof while a message of its component waits for an [unconfirmed](delayed-follower.md) promise. That wait needs no decider.

**Test.** The expected failure `known/termination_cancels_resolved_leg`.
