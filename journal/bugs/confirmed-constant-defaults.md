# A flag confirmed changed constant defaults

**Found by** reading the manual, which listed the cases.

**Symptom.** `--allow-removed-methods`, passed for a removed method, also accepted a changed default of a new module, so an idle record's limit of 10 read as 5000.
It needed a suspended component, a failed `migrate`, a parameter or an awaited value, and one of three kinds of default.

| Kind | Why it was unknown | Fix |
|---|---|---|
| In a type with `#[serde(bound)]` on a member | The macro assumed that the default may need that bound. But `Data` requires `Deserialize` under the same bounds as `Layout` has. | It is computed like any other. |
| In two value types that share a name | The check did not know which collection has which type. `migrate` always fails for these, so the flag was the usual way forward. | The check follows each handle from the running module to the new one, and compares those two types. |
| Beyond 1 MiB, with another digest | The value may only have gained a field. | It counts as changed. |

Refusing shared names in the build was rejected: a deployed component with such types could then never be upgraded.

**Tests.** `compatibility/tests/shared_entries.rs` in `crates/layouts`, and `default_above_the_declared_size_is_compared`.

**Cost.** A parameter's default beyond 1 MiB cannot gain a field. An unchanged rebuild with shared names no longer needs `migrate` or the flag.
