# Two kinds of copy passed for the original directory

- **Found by:** a model acting as a tester.
- **How it showed:** A first node that was restored from a copy taken before the cluster grew acknowledged writes in a partition.
- **Cause:** The identity marker was renewed only at a start, so a restore in place that skips unchanged files kept it. A copy that 0.1 or 0.2 wrote has no marker.
- **Fix:** The marker is also renewed whenever the seeds change. A store without a marker counts as a copy unless it proves otherwise. Every release leaves that proof: RocksDB renames its info log to `LOG.old.TIME` when it opens, so the original file was created before the time in its name, and any copy after it. The verdict is stored before the store opens again.
- **Rejected, not built:** Refusing every store without a marker would stop each upgrade of a one-node cluster until an operator vouched. Comparing creation and modification times detects `cp -a`, but not a plain `cp`.
- **Limit:** A copy on which the old release has itself run passes for the original, as does a [block-level image](old-sole-voter.md).
- **Tests:** `replication/undetected_copy_leads` with each of its options, and `store_without_a_marker_is_a_copy_unless_it_was_opened_in_place`.
- **Cost:** One synced file for each change of the nodes. If the file system records no creation times, or the old info logs were deleted, a sole voter needs `vouch` once after its upgrade.
