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

## Without limits

The proof still overtook the result after an isolation of over 3 s, over more than 16 hops, and if the contract had answered only clients.

No time limit can be right. The other shards cannot tell an isolated shard whose component has begun to follow from one whose component has not. So a termination now repeats its poll until one is *complete*: every shard has answered each round in time, and no stalled channel holds a follower's subscription or an outcome that a shard passes on. A call whose promise a client has named makes its callee poll too.

A complete poll brings each delayed subscription to its promise's shard. That shard answers it for the promise's [stored decider](result-with-proof-order.md), so the proof [waits for the answer](proof-behind-results.md) through any number of hops.

| Option; only the last was built | Verdict |
|---|---|
| Poll only the shards that hold a promise of the contract | Any holder can pass a promise on, and no shard records where to. |
| Remove the limits on hops and rounds | Steady traffic through followers would withhold proofs for ever. |
| Let every stalled promise item hold the poll | Failed two tests, in which a watcher's subscription is stalled. Such a watcher's own shard holds its proofs. |
| Repeat the poll until it is complete, and attribute late answers to the decider | |

**Cost.** While any shard is unavailable, such a contract gets no proof, and calls to it wait. A late subscription to an outcome of a third shard's component costs a row and a frame. Timers' polls take further rounds while outcomes go to proxies.

The limit of 16 hops now matters only for a follower that begins after the contract's termination, which no proof can wait for. A follower of a promise that its own shard knows as settled was [not covered](relayed-settled-result.md). This fix let [late subscriptions](late-subscriptions-withhold-proof.md) and [slow links](slow-links-withhold-proof.md) withhold a proof, so the [outcome barrier](outcome-barrier.md) has replaced the complete poll.

Tests: `proof_follows_a_result_through_a_follower_that_a_long_outage_isolates`, `proof_follows_a_result_through_a_long_chain_behind_a_delayed_subscription`, `known/proof_overtakes_long_chain`, `proof_follows_a_result_through_a_follower_that_a_short_outage_isolates`, `proof_follows_a_result_through_a_delayed_subscription_and_failovers`, `proof_waits_for_a_delayed_follower_only_until_its_subscription_is_answered`, `known/proof_overtakes_delayed_follower`.
