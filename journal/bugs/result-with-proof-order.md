# A proof overtook a result that contained another proof

Found by a model acting as tester, without a fault. A contract reported a seller's proof and exited. An escrow then watched the report, and asked a notifier for the contract's proof, which ran first.

The notifier's result waits for the watch in the [lane of held results](held-result-order.md). The report contains a proof, so `queue_notification` appends it to that lane, behind its waiter.

Letting an awaited result pass would break the opposite case, in which the held result is a contract's last one and the awaited result holds that contract's proof. Telling them apart needs each outcome's decider.

**Fix.** Each promise stores the *origin* of its outcome: the decider, and whether a follower passed it on. A channel already named the decider of a direct result, and an outcome for a follower or a proxy is preceded by an item with its origin. A follower of a monitor counts as the decider.

A notification that has to wait joins a lane for its set of deciders and proofs. A proof follows the held results of its own component, and a message those of its sender. A result that came through a follower may also be that follower's, so every later proof and message of a component follows it. If these rules form a cycle, the dependency on a known decider prevails.

| Option; only the last was built | Verdict |
|---|---|
| Order held results by the time of their newest proof | A proof has no time, and a join can hold a newer proof than its decider's. |
| Put a held result in its decider's lane of messages | A join has several deciders. |
| A lane for each watcher | A resident row for each of a hub's waiters, and no order among them. |
| A lane for each set of deciders and proofs | All events of a lane wait for the same things. |

**Cost.** Up to 20 bytes in each promise that its callee did not settle directly, a conversion of all promises from format 2, one item for each relayed outcome, and a row for each held result.

The first version stored the origin in every settled promise. The simulator's `broadcast` offence then took 43.0 ms with seed 2, against a limit of 41.9 ms. It had taken 40.7 ms against 41.3 ms.

This fix recorded only the first decider of a chain, which left [one case](relayed-result-with-proof.md).

Tests: `proof_in_a_result_follows_its_components_result_with_a_proof_in_either_order_of_arrival`, `proof_in_a_result_follows_a_later_join_of_its_components_result_and_another_proof`, `known/proof_overtakes_result_with_proof`.
