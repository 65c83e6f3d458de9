# A proof overtook a result in a fan-out or a third shard

Found by a model acting as tester. The proof waited only until the promise's shard had acknowledged the result, so a watcher behind 4,000 others or behind a failed link saw the proof first.

Channels now name each outcome's decider, and every frame lists the deciders whose outcomes are still being passed on. The proof waits until no shard lists its component, so an unreachable waiter's shard delays it. Reporting the end in lazy frames failed: a chain of 6,400 followers took over 600 s to unwind. Frames grow with the length of such a chain.

By reading, a watch that reaches the promise's shard after the settlement can still be overtaken.

Test: `proof_follows_a_result_through_random_followers_fan_outs_and_faults`.
