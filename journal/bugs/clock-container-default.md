# A container default that began to read the time was refused

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A parameter's `#[serde(default)]` struct gained a timestamp. The refusal said that an unchanged field changes its default, and no flag permitted it.
It was accepted before e3df40ac.

**Cause.** Each field's default runs the whole `Default`, so all are marked as [trapping](trapping-defaults.md), and a change from a constant to that mark counts as a change.

**Fix.** The engine runs such a function at [sampled times](uncompared-defaults.md). A field whose samples equal its old value is unknown, which
`--allow-removed-methods` confirms. Counting it as unchanged was [unsound](default-changes-between-samples.md).

**Test.** The reproduction `state/clock_container_default_refused`.
