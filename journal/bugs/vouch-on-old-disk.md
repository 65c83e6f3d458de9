# `vouch` for an older disk lost commits

The manual admitted it. A model acting as tester reproduced it on real processes.

**Symptom.** With one voter down and one lagging, `cluster vouch` for a third on a restored copy elected a leader without an acknowledged write. The command had no flag and no warning.

**Cause.** The override trusted the operator even where the node had evidence. A second call also discarded the newer position that a reachable peer had reported.

**Fix.** The command needs `--accept-data-loss`. A replica with other voters refuses if its directory is a copy, and no group is founded on a lost or copied store.
An override only stops the wait for missing answers. `force-recover` refuses if a reachable replica has a newer log.

**Not fixable.** On a block-level image, with every node that has the newer log down, nothing distinguishes the disk from a current one. The flag covers that case.

**Cost.** Scripts need the flag. A cluster that moved to copied disks and lost a node on the way needs `force-recover`.

**Tests.** `overrides_are_refused_for_a_copied_disk_beside_a_newer_replica` in `crates/cli/tests/clients/cluster_commands.rs`,
`repeated_vouching_never_discards_the_newer_log_of_a_reachable_peer` in `crates/replication/tests/cluster/recovery.rs`, and `known/vouch_loses_commits`.
