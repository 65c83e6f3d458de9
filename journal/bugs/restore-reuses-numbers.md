# A restore reused audit numbers and rollout IDs

**Found by** a model acting as tester, with `reports/restore_reuses_audit_numbers`. After a restore, a collector's `audit --after 46` omitted the creation of an operator token, and a pipeline's
`rollout rollback 1` undid another application's release.

**Cause.** Both counters continued from the archive's values.

**Fix.** They continue after a fixed gap, or from the wall clock if that is higher. The gap covers the original cluster without relying on a clock, and the clock covers an earlier restore of the same archive.
The generation cannot be their high bits, because it is random and both numbers must increase. Archived records now keep their numbers even across the gap of an earlier restore.

**Cost.** After a restore, rollout IDs have 10 digits, and audit numbers 16. Two restores of one archive can still overlap if the second cluster's clock is behind the first restore's time.

**Test.** The script and its variant `--rollout`, which failed before the fix.
