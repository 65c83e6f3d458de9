# A retry loop on a relayed upgrade rejection never ended

Found by a model acting as tester. A service made each call follow a stored promise that an upgrade had rejected. A caller that retried on `is_decider_upgraded()`, as the manual says, retried for ever.

A follower passes the reason on unchanged, so every retry looked newly interrupted.

A shard now notes when it first learns of each upgrade. A later call cannot have been interrupted by it, so after 16 consecutive rejections that marker becomes a cause.

Wrapping the rejection for every late follower was considered and dropped: a first call that arrives just before the service replaces its promise would lose its retry. A loop that passes through a timer or a successful call starts a new chain each time, and is not ended.

Test: `retries_of_a_relayed_upgrade_rejection_end`.
