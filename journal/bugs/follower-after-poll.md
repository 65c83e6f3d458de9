# A proof overtakes a result that a relay follows after the termination's poll

**Narrowed.** Found by a model acting as tester, without a fault. The [cut-off for late subscriptions](late-subscriptions-withhold-proof.md) reopened it.

**Symptom.** A contract exits, and its proof waits for a fan-out. Meanwhile a relay in another shard follows one of its results. The relay's answer has 20 followers, or 160,000 earlier watchers.
An escrow at the end gets the proof before the result, although its watch is older than the termination.

**Cause.** Once the poll is complete, `handle_subscribe` no longer attributes the answer to the contract. By reading, the escrow's watch is not pending either: confirmations end after 16 hops,
and their scan skips the remaining shards of a promise that has settled.

**Fix.** The [outcome barrier](outcome-barrier.md) begins only after the proof's other waits have ended, so it covers every follower that began during them.

**What remains.** A relay can begin to follow after the barrier has reached its shard, for example while another shard finishes an unrelated fan-out. Repeating the barrier only moves that moment:
some query is the last one that the relay's shard answers, and the relay can follow after it, or years after the proof. To exclude that, a proof would have to wait for every unresolved promise that its receiver watches.

**Tests.** `proof_follows_a_result_that_a_relay_follows_while_the_proof_waits_for_another_waiter`, `known/decision_relayed_after_proof`, which uses the remedy, and `known/proof_overtakes_follower_after_poll` with and without `--fan-out`.
