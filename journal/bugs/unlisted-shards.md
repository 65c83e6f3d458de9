# A shard that a survivor's map lacked lost messages, or was deleted

Found by a model acting as tester, on real processes.

**Symptom.** The survivor was down while a shard was added, and the control group and shard 1 were forced from it. The added shard's intact majority started afterwards.
It dropped 10 of 15 new messages from shard 1 as duplicates, and the status was healthy. If `add-shard` ran first, the intact shard was deleted.

**Cause.** A forced shard compared its channels once, with the shards in its map. The controller allocated the next ID after the last one that it knew.

**Fix.** A forced shard also waits for every shard that has sent or acknowledged a segment, and stores the set that it has compared. A channel with any other shard carries no frame until
that shard is listed and has answered. A conflict stops the kernel, and `replace-shards` reports the unsent messages as dead letters.
A forced recovery of the control group skips 32,768 shard IDs, twice the limit of shards. A restore therefore creates only the IDs of its archive.

**Rejected.** Stopping when a peer acknowledges more than was sent comes too late: after enough new segments the cursors agree again.
Repeating the whole forced recovery for each new shard would end all sessions at every `add-shard`.

**A regression.** The first version waited for the peer of every channel. Another model found that this never ended if release 0.2 had accepted a reference to a shard that does not exist
(`known/absent_shard_of_release_0_2 --force`).

**Limits.** Nothing can reveal an unlisted shard whose nodes are down, so the forced shard serves until they return.

**Cost.** A new table. A shard that was once forced needs one round trip before its first frame to a new shard. It waits for an unlisted peer as for a listed one.

**Tests.** The last three in `crates/kernel/tests/kernel/forced_recovery.rs`, `replication/forced_shard_skips_unlisted_peer` with and without `--add-shard`, and `replication/restore_after_forced_control`.
