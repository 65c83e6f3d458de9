# `migrate` skipped the records of a rolled-back version

**Found by** a model acting as tester, on a three-node cluster without faults.

**Symptom.** A version added an optional field and was rolled back. Later the manual's procedure for a rename (alias, `migrate`, drop the alias) printed
"Migrated 0 records", and 700 in escrow read as `None`.

**Cause.** `migrate` took every record with kept fields as current. Rewriting it would not have helped, because its new stamp named the whole earlier module, former
field names included.

**Fix.** `migrate` rewrites such records, contexts of watchers too, and keeps their fields. Their stamp names an extended layout (`layouts/kept_fields.rs`): the running
module's types with only the kept fields added. That also describes a carried field in a record that its module never had, so that refusal is gone.

A mask of the kept fields in each stamp was considered. It changes the stored format, and every check would have had to apply it. An extended layout is stored like any
module's, and the checks need no change. None is built for a running module without layouts, whose stamps still name the earlier module: the alias is then refused, not lost.

**Tests.** `migration_after_a_rollback_rewrites_records_and_keeps_their_added_fields` in `crates/testkit/tests/state/scenarios.rs`, and the reproduction `state/migrate_skips_records`.

**Cost.** One stored layout for each schema with kept fields. A component that was rolled back under 0.2 gets its extended layouts at its next upgrade.
