# An audit record lost its token's label

**Found by** a model acting as tester, on real processes.

**Symptom.** An action whose record reached the control group after its token was revoked had an empty label.

**Cause.** Shards and nodes report only the token's ID, and the label came from the cluster map, which drops a revoked token.

**Fix.** A revocation stores the label in a row of its own. The token's history has the label too, but only inside a description.

**Test.** `action_that_is_reported_after_its_token_is_revoked_has_the_label` in `crates/control/tests/controller/requests.rs`.

**Cost.** One small row for each revoked token.
