# A continuous backup followed a forced recovery back in time

**Found by** a model acting as tester, with `reports/backup_follows_forced_recovery`. `cluster recover` restarted a shard from a replica that was older than the backup. The backup continued in its directory,
and its newest cut lacked 10 of the 20 events that it had released.

**Cause.** The writer compared only the generations of restores. A log that lacked the previous cut's position counted as truncated, so the shard was copied again.

**Fix.** The writer exits before it commits a cut in which a group has another history number or a lower index, or whose image lacks the previous end of that shard's streams. The last two detect disks that were rolled back.
Refusing only when the log lacks the position was rejected: `replace-shards` deletes rows through an unbroken log.

**Cost.** Every forced recovery needs a new directory, even one that lost nothing. A rollback of disks that undoes no event is not detected once the log has passed its former index.

**Test.** The script, which failed before the fix. No test covers the rollback of disks.
