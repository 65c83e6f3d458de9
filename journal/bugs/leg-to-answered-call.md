# Termination cancelled a leg to a call that was already answered

**Found by** a model acting as tester, with a partition of 1 s.

**Symptom.** A contract pipelined one leg on its own call to a seller. The seller answered during the partition, and the contract then exited. The buyer's leg committed, and the seller's became a dead letter.

**Cause.** Only a message to [another shard's promise](leg-to-resolved-promise.md) made its sender's termination poll. A call's promise is in the caller's shard, wherever it is decided.

**Fix.** Every message that waits for a promise does. The callee's shard cannot narrow this, because a tail call or a passed resolver moves the decision elsewhere.

**Cost.** A component that has ever pipelined a message gets no proof while any shard is unavailable. That was already so if it had answered any component's call.

**Test.** `known/termination_cancels_leg_to_answered_call`.
