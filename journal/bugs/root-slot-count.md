# `migrate` stored the root if the step also dropped a reference to it

**Found by** a model acting as tester, on real processes.

**Symptom.** With a module of the 0.2 SDK, a subaccount's step replaced `parent` with `payer: Self::get_ref()`. `migrate` succeeded, and `payer` was the root.

**Cause.** The [earlier fix](root-replaces-object.md) compared the numbers of slots that held the root before and after the migration. Both were 1.

**Fix.** Any slot that holds the root failed such a migration. A [wider rule](migration-reads-root.md) has replaced that.

**Cost.** The kernel cannot tell a kept reference from a new one, so `migrate` also failed for a child that only keeps its link to the root, until the module is rebuilt.

**Test.** `state/migrate_stores_root_undetected --sdk-0.2 --step`.
