# A proof overtakes a result that a relay follows after the termination's poll

**Open.** Found by a model acting as tester, without a fault. The [cut-off for late subscriptions](late-subscriptions-withhold-proof.md) reopened it.

**Symptom.** A contract exits, and its proof waits for a fan-out. Meanwhile a relay in another shard follows one of its results. The relay's answer has 20 followers, or 160,000 earlier watchers.
An escrow at the end gets the proof before the result, although its watch is older than the termination.

**Cause.** Once the poll is complete, `handle_subscribe` no longer attributes the answer to the contract. By reading, the escrow's watch is not pending either: confirmations end after 16 hops,
and their scan skips the remaining shards of a promise that has settled.

**Tests.** The expected failures `known/proof_overtakes_follower_after_poll`, with and without `--fan-out`.
