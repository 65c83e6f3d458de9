# A replacement deleted audit records

**Found by** a model acting as tester, on real processes.

**Symptom.** An operator's call committed while the control group was unavailable. Its shard was then replaced, and the audit log never got the record that the surviving replica had.

**Cause.** The queue of uncopied records was among the tables that a replacement deletes.

**Fix.** The table and its bounds stay, and the replacement copies them as any new leader does. Each record has its own key, so one that the lost commits had copied is not added again.

**Test.** `replacement_reports_the_audit_records_that_its_stale_replica_has_not_copied` failed without the fix, and replaces the script, which held.

**Cost.** A deposed leader's log can add the record of a request that never committed.
