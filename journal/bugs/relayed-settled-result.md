# A proof overtook a result that a relay follows after it has settled

**Found by** a model acting as tester, without a fault.

**Symptom.** A relay answers a call with a contract's settled promise, and then tells the contract to exit. The answer has 12 more followers in two shards, or one follower and 40,000 earlier watchers.
An escrow at the end gets the contract's proof before the result, although its watch is older than both.

**Cause.** `queue_late_dependent` attributes the late follower to the relay, so only the relay's proof [waits for it](proof-behind-results.md). The contract's proof waits for its
[poll](delayed-follower.md#without-limits), which ends after five rounds and does not see fan-outs.

**Fix.** The [outcome barrier](outcome-barrier.md). Naming the promise's origin as the decider would have let the relay's proof overtake the same result.

**Tests.** `proof_follows_a_settled_result_that_a_relay_passes_through_followers_and_fan_outs`, and `known/proof_overtakes_relayed_settled_result`, with and without `--fan-out`.
