# An audit record lost its token's label

**Found by** a model acting as tester, on real processes.

**Symptom.** An action whose record reached the control group after its token was revoked had an empty label. So had the records that were still in a shard at a backup, after the restore: 2,704 of 6,000 in one run.

**Cause.** Shards and nodes report only the token's ID, and the label came from the cluster map, which drops a revoked token and is not restored.

**Fix.** The label is parsed from the description in the token's history, which every backup has. The first fix stored it in a row of its own at the revocation, and another tester found that this missed restores.

**Test.** `action_that_is_reported_after_its_token_is_revoked_has_the_label` in `crates/control/tests/controller/requests.rs`, and `connectors/restored_audit_record_lacks_label`.

**Cost.** None.
