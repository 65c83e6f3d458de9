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

What remains: the notice must reach the receiver's shard before the proof. It cannot if the follower is cut off from that shard too, which `known/proof_overtakes_delayed_follower --isolated` shows. By reading, the order also fails beyond 16 hops, and for a proof that comes in a message.

Tests: `proof_follows_a_result_through_a_delayed_subscription_and_failovers`, `proof_waits_for_a_delayed_follower_only_until_its_subscription_is_answered`, `known/proof_overtakes_delayed_follower`.
