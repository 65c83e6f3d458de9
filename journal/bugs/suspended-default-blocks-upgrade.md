# A suspended component refused its fix

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A component of the 0.2 SDK, suspended by a trap, had an idle record that lacked a field with a default function. Its fix changed no type,
and was refused with the advice to run `migrate`, which timed out.

**Cause.** An [unknown default](uncompared-defaults.md) of a record has no confirmation, and a suspended component runs no migration.

**Fix.** While a component is suspended, `--allow-removed-methods` confirms the unknown defaults of its records, and the refusal says so.
A running component must still migrate, because that flag is also passed for other reasons. A known change is always refused.

**Test.** The reproduction `state/suspended_default_blocks_upgrade`.

**Cost.** The check cannot verify that confirmation.
