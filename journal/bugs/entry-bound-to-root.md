# `migrate` bound a subaccount's entry to the root

**Found by** a model acting as tester, on real processes.

**Symptom.** A non-root object of the root's kind held a map whose values gained a default or a step that called `get_ref()` or `handlers()`. After `migrate`, the root was charged that object's fee.

**Cause.** The [earlier fix](root-replaces-object.md) covered only the object's own record. No object is borrowed while an entry migrates, so the SDK fell back to the root. The kernel does not know which object holds a collection.

**Fix.** For an entry or an object of another kind, the kernel tells the module whether the root's kind has several objects. If so, the SDK fails a migration that used the fallback.
For a module of an earlier SDK, the kernel [fails it](migration-reads-root.md) if it needs a step or an author's default.

**Cost.** The root's own entries fail too, and must be migrated by reading.

**Tests.** `state/migrate_binds_entry_to_root`, with `--step` and `--sdk-0.2`. `--sole-root` checks that the common case still migrates. No test covers an object of another kind.
