# `migrate` ran another type's step

**Found by** a model, and reproduced on real processes.

**Symptom.** Two maps had value types of one name, with different steps or defaults. After `vatwork migrate`, 7 shares read as 700. Migration by reading was correct.

**Cause.** A `Migration` event names only the entry schema, and the SDK ran the first type of that name. Only the handle's holder knows a collection's type, and the kernel has no index from a collection to its holder.

**Fix.** The SDK runs every type of that name, and fails the migration unless all yield one value without a syscall. A module of the 0.2 SDK cannot do that, but its
layouts contain the other types, so the kernel fails the migration if one of equal name and shape has a step or a default (`layouts/shared_entries.rs`).

Refusing such modules at build time was rejected: it is the only way to split a value type, and migration by reading is correct.

The SDK also told stored types apart by `type_name`, which is equal for two versions of one crate. The second type then escaped every check. It now uses `TypeId`.

**Modules of the 0.1 SDK** show nothing of a second type, and the kernel cannot make one run it. But a second type needs a second handle in the manifest's type names,
or a handle inside an entry schema that has several. The kernel fails the migration of such an entry if it needs a step or holds a struct. It counts in the text, because inference skips what it does not understand.

**Cost.** Two collections of one type look the same, so such a module must be rebuilt before `migrate`. The test had required `migrate` to succeed for equal steps of 0.1, which cannot be told from
differing ones. It now follows the refusal's advice, and requires success after the rebuild.

**Tests.** `state/migrate_runs_other_step`, also with `--sdk-0.1` and `--sdk-0.2`, and `stored_types_with_equal_paths_are_distinct`.
