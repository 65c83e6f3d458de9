# A proof overtook a result behind a delayed follower

Found by a model acting as tester. A relay answered an escrow's call with a hub's promise while it could not reach the hub's shard. The contract resolved that promise and exited. The promise had no subscriber yet, so the proof waited for nothing.

A proof already waited for its receiver's own unanswered subscriptions, but only in the leader's memory. That state is now stored, and passed on to followers, proxies and retried calls: each is *unconfirmed* until the subscription is answered. A new leader scans the subscribers of unconfirmed promises, and of settled ones that still have waiters, before it releases a proof.

| Option; only the last was built | Verdict |
|---|---|
| A termination waits for every shard | Any unavailable shard delays all proofs. |
| Send each outcome to every shard that holds the promise | Pushes large results and whole streams to shards that never read them. |
| A proof queries each promise that its receiver watches | Quadratic for an escrow with many trades. |
| The follower tells its dependents | Limited to 16 hops. Otherwise a growing chain would cost quadratic work, and could withhold proofs for ever. |

The cost: a row for each unconfirmed promise, and two items for each dependent in another shard. A component's proofs wait while a follower behind one of its watches cannot reach its promise's shard.

The notice must reach the receiver's shard before the proof, which failed if the follower was cut off from that shard too. A component that has resolved any component's promise now gets its proof only after a [poll](poll-misses-payment.md). That costs a row for each such component and a poll for its termination, which any unavailable shard delays by up to 3 s. A first attempt polled for every termination, and failed `proof_waits_for_final_messages_but_not_for_unrelated_ones`. The poll would hide the other waits, so their tests now have longer outages.

What remains: an isolation of over 3 s, which `known/proof_overtakes_delayed_follower --isolated --long` shows, and more than 16 hops, which `known/proof_overtakes_long_chain` shows. So does a short isolation if the contract has only ever answered clients: see `known/proof_overtakes_delayed_follower --isolated --client`.

Tests: `proof_follows_a_result_through_a_follower_that_a_short_outage_isolates`, `proof_follows_a_result_through_a_delayed_subscription_and_failovers`, `proof_waits_for_a_delayed_follower_only_until_its_subscription_is_answered`, `known/proof_overtakes_delayed_follower`.
