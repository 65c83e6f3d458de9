# One barrier for all outcomes in transit

Five bugs had one cause: a termination's poll ended after five rounds, did not see fan-outs, and began again after a timeout or a moved message.
They are [relayed settled result](relayed-settled-result.md), [leg to a delayed answer](leg-to-delayed-answer.md), [follower after the poll](follower-after-poll.md),
[slow links](slow-links-withhold-proof.md) and [advancing chains](advancing-chains-withhold-proof.md).

**Design.** A termination no longer shares the timers' poll. Each outcome carries a *hop count*: the channels that it has crossed since a delivery caused it.
In round `n` a shard waits for the items that the previous round reported, then for its fan-outs and flow queues with a hop count of at least `n`, and reports the ends of such items in its channels.
An outcome that existed in round 0 gains a hop in each round, so it stays visible until it has reached its last waiter. New traffic starts at 0, and drops out of sight.
A new leader gives inherited work the highest hop count.

| Option; only the last was built | Verdict |
|---|---|
| Work that counts for several deciders | A chain has any number of them, and a leg's promise is not the contract's work at all. |
| Rounds until no shard has work | Steady traffic withholds the proof for ever. |
| A colour for each barrier | Every shard runs barriers, so an item needs a set of colours. |
| A logical time for each cascade | Segments are stored, so the clock has to be stored too. |
| One stamp for each segment | New items inherit the stamp of old ones, and steady traffic keeps it alive. |
| A hop count for each item | It needs no agreement and no stored state. |

The barrier replaces the attribution of late subscriptions, and [its cut-off signal](late-subscriptions-withhold-proof.md).

**Cost.** At least two round trips after the component's own results have arrived. The proof also waits for unrelated fan-outs and chains that are in progress, and for a failed link that holds any outcome.
A chain of `n` hops takes up to `n` rounds; [links that are added later](job-pipeline-withholds-proof.md) take none. A forwarded outcome can take one more channel item.

**Tests.** `crates/kernel/tests/kernel/deadlines/causal_order/barriers.rs`, and the reproductions of the five bugs.
