# A forced recovery overlooked a restarted replica

- **Found by:** a model acting as a tester.
- **How it showed:** After a power loss, `force-recover` accepted a stale survivor although a reachable replica had a newer log. An acknowledged write was lost.
- **Cause:** The new comparison of logs took `applied_index > 0` to mean that a replica has rows. The commit index is not stored, so a restarted replica can report 0 until it has a leader.
- **Fix:** The status says whether a replica has rows, and the comparison uses that. Dropping the condition would have sent the operator to a replica that cannot be forced.
- **Test:** `replication/force_recover_ignores_restarted_replica`.
- **Cost:** One more field in a replica's status.
