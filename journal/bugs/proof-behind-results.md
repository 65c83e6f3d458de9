# A proof overtook a result in a fan-out or a third shard

Found by a model acting as tester. The proof waited only until the promise's shard had acknowledged the result, so a watcher behind 4,000 others or behind a failed link saw the proof first.

Channels now name each outcome's decider, and every frame lists the deciders whose outcomes are still being passed on. The proof waits until no shard lists its component, so an unreachable waiter's shard delays it. Reporting the end in lazy frames failed: a chain of 6,400 followers took over 600 s to unwind. Frames grow with the length of such a chain.

A model that tested this fix showed that a watch was still overtaken if it reached the promise's shard after the settlement. A shard now answers each subscription, and a proof's notification waits for its component's earlier watches that have no answer or are not served yet. That costs one item for each subscription, and a proof waits while the shard of such a watch is unreachable.

A late subscription of a follower, and a leader change during the wait, are [a separate bug](delayed-follower.md).

Tests: `proof_follows_a_result_through_random_followers_fan_outs_and_faults`, `proof_follows_a_result_whose_watch_is_delayed_by_a_failed_link`, `proof_follows_a_result_if_both_are_watched_after_the_termination`.
