# The handler of an object that was revoked in its first delivery ran on the root

**Found by** a model acting as tester, on real processes.

**Symptom.** The upgrade that adds `self` needs no confirmation, and the root is charged its subaccount's fee.

**Cause.** `recount_record` inserted `FreedRootKindKey` only when a stored record was removed. This object never has one: `store_object` passes `None` as both the old and the new record.

**Fix.** The row is inserted whenever an object of the root's kind is left without a record.

**Test.** `state/revoked_object_handler_runs_on_root --sdk-0.2`.
