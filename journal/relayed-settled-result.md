# A proof overtakes a result that a relay follows after it has settled

**Open.** Found by a model acting as tester, without a fault.

**Symptom.** A relay answers a call with a contract's settled promise, and then tells the contract to exit. The answer has 12 more followers in two shards, or one follower and 40,000 earlier watchers.
An escrow at the end gets the contract's proof before the result, although its watch is older than both.

**Cause.** `queue_late_dependent` attributes the late follower to the relay, so only the relay's proof [waits for it](proof-behind-results.md). The contract's proof waits for its
[poll](delayed-follower.md#without-limits), which ends after five rounds and does not see fan-outs.

**No code was tried.** A group of dependents and a `Settle` item each have one decider. Naming the promise's origin instead would let the relay's proof overtake the same result.
A fix needs work that counts for two deciders, such as a `Propagation` with two sources, and the [cut-off for late subscriptions](late-subscriptions-withhold-proof.md).

**Tests.** The expected failures `known/proof_overtakes_relayed_settled_result`, with and without `--fan-out`.
