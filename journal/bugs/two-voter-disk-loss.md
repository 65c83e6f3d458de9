# One lost disk stopped a group that had demoted a dead voter

Recorded in `replica-membership.md`, and reproduced by a model acting as tester, on real processes.

**Symptom.** A dead voter was demoted, and one of the other two lost its disk before the replacement had caught up. The shard needed `force-recover`, even after the dead node returned.

**Cause.** A wiped node returned only as a new learner, and adding one needs a majority, which here included the lost voter.

**Fix.** If its committed and its newest membership both have these two voters, the intact one holds every commit. It then has the lost voter created again with an empty log,
which recovers as after a rollback, a case that the recovery model covers; `recreated-voter.md` has later corrections. Demoting later was rejected, because every restart during a repair would then wait for the dead node.
Letting the survivor lead alone was rejected, because commits would be on one disk.

**Limits.** The shard commits nothing until the snapshot has arrived. A survivor that has restarted cannot prove that its own disk is current, and needs `vouch`.

**Tests.** `group_that_has_demoted_a_dead_voter_survives_the_loss_of_either_other_disk` in `crates/replication/tests/cluster/recovery.rs`, and `known/demoted_voter_blocks_group`.
