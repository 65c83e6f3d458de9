# Growth after a rollback blocked a fix

**Found by** a model, and reproduced on real processes.

**Symptom.** A rollback dropped a variant that no record used. After 3,000 more entries the component trapped and was suspended. A fix that changed no type was refused, and `migrate` waited for the suspension.

**Cause.** Each upgrade sampled the records of the rolled-back version again, and an incomplete sample counts as a use of the variant.

**Fix.** If the running module lacks the member in the same way, its own check has proved that no record uses it, and it cannot write one. The check no longer samples for such a member. Nothing more is stored.

**Tests.** `state/growth_after_rollback_blocks_fix` and `member_that_a_rollback_proved_unused_needs_no_sample`.
