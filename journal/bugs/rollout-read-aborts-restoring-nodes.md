# Reading a rollout during a restore aborted nodes

**Found by** a model acting as tester, on real processes.

**Symptom.** A restore was interrupted between a rollout's row and its targets. `rollout status` aborted the control leader, and its resend the next one.

**Cause.** `get_target` expects a row for every index below `target_count`, and nothing checked for an unfinished restore.

**Fix.** Every rollout request but `List` is refused until the restore has finished. `List` reads only complete rows, and `token revoke` needs it.

**Test.** `unfinished_restore_refuses_every_request_that_reads_targets`. Seen to fail against the crate without the fix.

**Cost.** None.
