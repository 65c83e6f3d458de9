# A restore waited for ever for a dead node

Seen in the simulator, which exempted it, and reproduced by a model acting as tester, on real processes.

**Symptom.** A node died just before a restore added shards. Every attempt timed out.

**Cause.** A restore needs its shard IDs, so a shard with a dead founder is not abandoned. An added shard needed all founders, because none could know that it had never lost a replica of it.
The first election also waited without a limit for a founder that had confirmed.

**Fix.** Every process registers with the control group, which answers with the last allocated shard ID. It cannot have lost a replica of a later shard, so a majority suffices after 10 s.
The first election has the same limit. The simulator's exemption is gone.

**Cost.** One control request at each start of a node.

**Tests.** `a_shard_that_a_restore_adds_forms_without_a_destroyed_founder` in `crates/host/tests/cluster/backup.rs`, `first_election_stops_waiting_for_a_voter_whose_disk_stalls`
in `crates/replication/tests/cluster/recovery.rs`, and `known/restore_waits_for_dead_founder`.
