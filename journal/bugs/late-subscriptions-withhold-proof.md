# Late subscriptions withheld a proof

**Found by** a model acting as tester, without a fault. It was a regression of [the complete poll](delayed-follower.md#without-limits).

**Symptom.** A hub stored settled promises of its calls to a contract, and 120 loops in other shards kept watching them. The contract exited, and had no proof until the readers stopped.

**Cause.** The hub's shard answered every late subscription for the promise's decider. One of those answers was always unacknowledged, so each of its frames listed the contract.

**Fix.** Only a subscription that arrives by the end of the termination's complete poll has to precede the proof. After that poll the contract's shard attributes no more answers to the contract,
and signals `polled_deciders` to each peer that still lists it. The peer then does the same for 60 s. If it forgot the signal as soon as its work had ended, several hubs could take turns to hold the proof.
A lost signal, a new leader or the expiry only makes the peer list the contract again, which repeats the signal.

**Cost.** One byte in each frame, and up to one retransmission timeout until the signal.

The [outcome barrier](outcome-barrier.md) has since replaced both the attribution and the signal.

**Test.** `known/late_subscriptions_withhold_proof`.
