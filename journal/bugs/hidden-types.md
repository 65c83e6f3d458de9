# An upgrade from a module of 0.1 changed values unseen

**Found by** a model that read the manual, and reproduced on real processes.

**Symptom.** Three upgrades from a module without layouts were accepted, two of them with no warning. An awaited 9 read as `None` after a field was renamed. An entry of 70
was not found after a key's variant took its serde name. 500 cents read as 5 after a nested type got a step.

**Cause.** The manifest of 0.1 shows none of the three types, so each upgrade looked like a rebuild of the same source.

**Fix.** `layouts/hidden_types.rs` refuses an upgrade while a live record depends on a hidden type. Keys can be verified, so it parses the stored keys with the new layouts,
and accepts a small component whose variants all exist. For the rest, nothing in the cluster shows whether the source changed. The author can confirm it with
`--allow-removed-methods`, which counts only if the manifests show no change, so that a flag passed for a removed method confirms nothing.

Refusing without any confirmation would have kept a hub, which always has pending watchers, on its 0.1 module for ever. Probing the old module's outcome type failed on
paper: a handler gets a decoding error as an ordinary outcome, after syscalls that a check cannot answer. A rollback between two modules of 0.1 was at first accepted with
the warning `unchecked`, in the belief that no other way back exists, and an awaited 9 read as `None`. It is now refused while a watcher is pending: rebuilding both
sources is a way back, and is checked.

**Tests.** `crates/testkit/tests/state/scenarios/released_modules.rs`, the random histories that begin with the SDK of 0.1, and the reproductions `known/unchecked_upgrade` and
`known/rollback_between_undeclared_modules`.

**Cost.** The rebuild of a 0.1 module needs the flag while it awaits a `#[data]` type, or has enum keys and more than about 2,000 entries.
