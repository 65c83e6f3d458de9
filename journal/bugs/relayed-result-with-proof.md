# A relayed proof overtakes its component's relayed result

**Fixed in 0.3 for chains of up to 16 followers, and [then for all](../design/proof-flushes.md).** Found by a model acting as tester, without a fault.

**Symptom.** A contract answers with a settled promise whose value holds a third party's proof, and exits. An escrow watches that answer, and then asks for the contract's proof through a follower. The proof runs first.

**Cause.** `relay_origin` kept only the [first decider](result-with-proof-order.md) of a chain, so the result did not name the contract. Both notifications had `Source::AnyComponent`, and kept their order of arrival.
The [outcome barrier](outcome-barrier.md) does not apply: the proof exists before the escrow watches either promise.

**Fix.** A follower's subscription names its component, and an origin lists the components that have relayed the outcome. A proof follows the held results that list its component. If that forms a cycle with the order of arrival, the latter yields.

- A component is listed only if it relays before its proof is issued. A later outcome can depend on that proof, so listing it would reverse a correct order. Each new dependency therefore agrees with real time.
- The new dependency is between two queued events, and `select_causal_lane` removes one edge of every cycle, so it cannot deadlock. It ranks below the dependencies on deciders and messages.
- While a component holds any result with unknown followers, the lists are ignored for it. Such a result relies on the order of arrival, and moving another result forward could pass it.

| Option; only the last was built | Verdict |
|---|---|
| Store the last follower | Misses a contract in the middle of a chain. |
| A Bloom filter of followers | A false match reverses an order that was correct, and a full filter says nothing. |
| List every follower | A chain of `n` components stores and sends `n²/2` IDs. |
| List up to 16, and then none | Exact or absent, and never wrong. |

**Cost.** Up to 16 component IDs in each relayed outcome's row and channel item, one ID in each follower's subscription, and a read of the component's row for each relay.

**Left open in 0.3.** The followers are unknown if there are more than 16, if the decider is a client or unknown, or if an earlier format stored the outcome or a subscription. The order of arrival then decides, as before.

**Tests.** `relayed_proof_follows_a_result_with_a_proof_that_its_component_has_relayed`, `outcome_that_is_relayed_after_its_followers_proof_does_not_precede_that_proof`,
`known/relayed_proof_overtakes_relayed_result`.
