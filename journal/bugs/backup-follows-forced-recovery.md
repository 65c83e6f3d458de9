# A continuous backup followed a forced recovery back in time

**Found by** a model acting as tester, with `reports/backup_follows_forced_recovery`. `cluster recover` restarted a shard from a replica that was older than the backup. The backup continued in its directory,
and its newest cut lacked 10 of the 20 events that it had released.

**Cause.** The writer compared only the generations of restores. A log that lacked the previous cut's position counted as truncated, so the shard was copied again.

**Fix.** The writer exits before it commits a cut in which a group has another history number or a lower index, or whose image lacks the previous end of that shard's streams. The last two detect disks that were rolled back.
Refusing only when the log lacks the position was rejected: `replace-shards` deletes rows through an unbroken log.

**Cost.** Every forced recovery needs a new directory, even one that lost nothing. A rollback of disks that undoes no event is not detected once the log has passed its former index.

**Test.** The script, which failed before the fix. No test covers the rollback of disks.

**Regression.** A model acting as tester found that the first version of this fix stopped a backup for good with a false report of a rewind. A shard that has only hosted a moved producer has a partition
whose end is `START`. Once it had an event of its own and was copied again, the writer looked for `START` in the image, but that position has no epoch row. Every history contains it, so it is no longer verified.
The test is `image_need_not_contain_the_end_of_a_partition_without_events`, which was not run without the change. The script that showed the regression, with a damaged directory, now passes.
