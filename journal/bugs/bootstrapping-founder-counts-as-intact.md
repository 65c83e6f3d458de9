# `cluster recover` returned without recovering a shard

**Symptom.** `replication/restore_after_forced_control` failed in one of four CI runs. Twelve parallel copies of its first half failed in 9 of 29 rounds, and the simulator in 4 of the first 19 seeds.

**Cause.** Two of three nodes were wiped before the map had recorded that shard 1 had formed. Once the control group was recovered, both registered as its founders, and began a bootstrap that the survivor refused a millisecond later.
A worker's summary is up to a tick old, and the next survey fell into that tick. A bootstrapping replica lists the initial voters, so it counted as an intact voter. The plan was then empty, and the command reported success.

**Fix.** A survey omits replicas that are bootstrapping. They have no log.

**Test.** `recovery_includes_a_shard_whose_wiped_founders_begin_to_bootstrap_it`.
