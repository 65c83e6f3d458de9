# A backup of a diverged shard created money

- **Found by:** a model acting as a tester.
- **How it showed:** A forced shard was unavailable because it had diverged. `backup` and `recount` succeeded, and the restored cluster held 200 of a total of 101.
- **Cause:** A cut compares only cursors, which can agree after a forced recovery although the segments differ. A restore then clears the record of that recovery.
- **Fix:** After `Prepare`, each shard confirms that no forced recovery is undecided or has failed. Only `replace-shards` skips this. The archive's rows cannot show it, because the count of forced recoveries is derived from the Raft term.
- **Test:** `known/backup_of_diverged_shard`.
- **Cost:** One more round trip for each backup.
