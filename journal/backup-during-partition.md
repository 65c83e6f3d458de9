# A backup times out while a shard is cut off from the control group

- **Found by:** a model acting as a tester.
- **How it showed:** Two replica sets were partitioned from each other. Both served, and the command reached both, but every backup timed out.
- **Cause, by reading:** The node that accepts `Prepare` first records the capture with the control group, [so that no token reads all data unseen](audit-log.md). No node reached both that group and the shard.
- **Not fixed:** No fix was tried. The node could keep the record on its disk, as it does for `vouch`, but the record would then be lost with that disk.
- **Test:** `replication/backup_during_partition` is expected to fail.
