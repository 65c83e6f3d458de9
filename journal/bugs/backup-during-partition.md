# A backup times out while a shard is cut off from the control group

- **Found by:** a model acting as a tester.
- **How it showed:** Two replica sets were partitioned from each other. Both served, and the command reached both, but every backup timed out.
- **Cause, by reading:** The node that accepts `Prepare` first records the capture with the control group, [so that no token reads all data unseen](../design/audit-log.md). No node reached both that group and the shard.
- **Fix:** The node stores that record on its disk, as it does for `vouch`, and waits only 2 s for the control group. The control group's own capture still waits for its record.
- **Cost:** One log record for each `Prepare`. During the partition a record that no other node has sent is lost with that disk; `vatwork backup` always records one through the control group too.
- **Test:** `replication/backup_during_partition`.
