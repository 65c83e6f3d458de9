# `migrate` copies the root's state to another object's entry

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** In a module of the 0.2 SDK, an order's default read the currency of `get_ref()`. `migrate` stored the root's currency in a subaccount's order. A read stores the subaccount's.

**Cause.** That SDK [binds `get_ref()` to the root](entry-bound-to-root.md) while an entry migrates. `may_use_root` checks effects and stored slots, but not reads of the root's record.

**Open.** No fix was attempted. The kernel could also fail such a migration if it reads the root.

**Test.** `state/migrate_reads_root_for_entry --sdk-0.2`, an expected failure. It passes with the current SDK.
