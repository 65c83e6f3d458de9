# A retry loop on a relayed upgrade rejection never ended

Found by a model acting as tester. A service made each call follow a stored promise that an upgrade had rejected. A caller that retried on `is_decider_upgraded()`, as the manual says, retried for ever.

A follower passes the reason on unchanged, so every retry looked newly interrupted.

The first fix had a shard note when it first learns of each upgrade. A later call cannot have been interrupted by it, so after 16 consecutive rejections that marker becomes a cause.

Wrapping the rejection for every late follower was considered and dropped: a first call that arrives just before the service replaces its promise would lose its retry.

A loop that passed through a timer started a new chain each time. A timer that the handler of an upgrade's rejection sets now stores the chain, and its calls continue it. No other timer does, or a periodic one would keep its back-off for ever. The cost is that such a loop no longer outwaits a slow relay.

That left a loop through a successful call, or through a second timer: a result ends a chain. Both mechanisms are now [replaced](../design/forwarded-rejections.md) by the rule that was dropped here.

Tests: `retries_of_a_relayed_upgrade_rejection_end`, the same with `_if_each_waits_for_a_timer`, and `known/timed_retries_never_end`.
