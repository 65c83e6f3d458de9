# A panicking default function could not be fixed

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** An idle record lacked a field whose default function panicked. The fix was refused with the advice to run `migrate`, which trapped.

**Cause.** The [check](uncompared-defaults.md) requires a migration, which runs the defective function. A module of the current SDK is refused too.

**Fix.** After a failed migration, `--allow-removed-methods` [confirms an unknown default](suspended-default-blocks-upgrade.md) of a record.
A default that trapped and now has a value is unknown, not changed.

**Test.** The reproduction `state/panicking_default_blocks_upgrade`.

**Cost.** The failure is kept in memory, so after a change of leader `migrate` must fail again.
