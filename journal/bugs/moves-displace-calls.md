# Moves displace a shard's calls

**Found** on 80 machines, and reproduced on six cores by a model acting as tester. A saturated shard that shed components fell to 0.45 to 0.63 of the throughput of a twin with placement off.
A hub's shard that took in members delivered 91 messages a second instead of 3,200, and admission refused its callers.

**Cause.** Each export, and each source's frames, was a foreground task with a full share, while all descendants of the hub have one together. Frames also got 0.4 ms before each slice.
An export's pages filled the write window of its whole spawn tree.

**Fix.** [One bounded share](../design/system-share.md) of the worker for exports, imports and flushes, at most four images in each direction, and a write window for the exports. That entry has the cost.

**Tests.** `system_share.rs` in the kernel's tests, and `system_work_of_all_shards_has_one_share_whatever_its_steps_cost` for the worker. The kernel's failed with the changes switched off, except
`moves_that_wait_for_an_unavailable_shard_do_not_stop_the_others`, which failed without the slots' expiry. The unit tests of the worker and of the write window were not run against the old code.

The tester's script held twice at `56fb9844`. With its default load that meant nothing, because the new policy of placement moved no component. With 512 calls in flight, 66 components left: the worst 3 s had 0.77 of the twin's
throughput, and the last 10 s 1.22. Runs without a move had 0.80 and 0.90, so the script cannot resolve more, and was removed. That result includes the policy's lower rate of moves.
