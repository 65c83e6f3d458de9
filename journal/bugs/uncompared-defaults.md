# A default that could not be computed counted as unchanged

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** An upgrade changed a default function of a generic type, and an idle record's limit of 1000 read as 5000. The same held for a value that holds a
collection, for a module of the 0.2 SDK, and for two functions that both read the time or make a syscall.

**Cause.** The [comparison of defaults](idle-records.md) had two results, and without both values it compared only the types.

**Fix.** More defaults are computed, and the rest are refused.

- A generic type's defaults are computed. The belief that its `Layout` lacks serde's bounds was wrong, except for a member's `#[serde(bound)]`.
- The engine lets a default create empty collections, and runs one that reads the time or the incarnation for three samples of them.
- The comparison has the third result `Unknown`. A record that lacks such a field needs `migrate`. No migration reaches a call that is already sent, so for a
  parameter or an awaited value `--allow-removed-methods` confirms that the default is unchanged, as it does for [hidden types](hidden-types.md).

Counting equal samples as an unchanged default was [unsound](default-changes-between-samples.md), and requiring `migrate`
[blocked the fix of a suspended component](suspended-default-blocks-upgrade.md).

**Tests.** `crates/testkit/tests/state/scenarios/defaults.rs`, `undeclared_default_function_needs_a_migration_or_a_confirmation`, and the reproductions
`state/changed_generic_default` and `state/unchecked_defaults`.

**Cost.** A module of the 0.2 SDK with its own defaults can need `migrate` or the flag for an upgrade that changes none of them.
