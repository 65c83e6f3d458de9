# An upgrade changed the default of the second type that shares an entry name

**Found by** a model, and reproduced on real processes.

**Symptom.** An accepted upgrade changed an idle entry's limit from 10 to 5000. The same change in the other value type of that name was refused.

**Cause.** An entry schema's layout describes the first type of its name, and only that type's defaults were compared.

**Fix.** The SDK declares each handle's value type if a second type has defaults. The check compares every pair of the running and the new types. If one has no equal
counterpart, a default has changed. If the types of one module disagree, a collection may have changed its type, so the default counts as unknown.

**Tests.** `state/shared_entry_default_unchecked`, and the kernel's `compatibility/tests/shared_entries.rs`.
