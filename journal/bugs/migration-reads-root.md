# `migrate` copies the root's state to another object's entry

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** In a module of the 0.2 SDK, an order's default read the currency of `get_ref()`. `migrate` stored the root's currency in a subaccount's order. A read stores the subaccount's.

**Cause.** That SDK [binds `get_ref()` to the root](entry-bound-to-root.md) while an entry migrates. The kernel checked effects and stored slots, but not reads of the root's record.

**Fix.** Checking reads too would have been the third patch of that check, and would still miss a step that only compares `get_ref()` with the root. The kernel now fails the migration
if the record needs any of the author's code: a step, or the default function or `Default` of an absent field (`layouts/author_code.rs`). That replaces the check of effects and slots.

**Cost.** While the root's kind has several objects, such a module must be rebuilt before `migrate` runs even a harmless step. Added `Option`s, numbers and collections still migrate with the 0.2 SDK.

**Test.** `state/migrate_reads_root_for_entry --sdk-0.2`. `state/migrate_runs_other_step --sdk-0.2` follows the advice through the rebuild's own refusal.
