# A container default that began to read the time was refused

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A parameter's `#[serde(default)]` struct gained a timestamp. The refusal said that an unchanged field changes its default, and no flag permitted it.
It was accepted before e3df40ac.

**Cause.** Each field's default runs the whole `Default`, so all are marked as [trapping](trapping-defaults.md), and a change from a constant to that mark counts as a change.

**Open.** The other fields' new defaults cannot be computed outside a delivery, and accepting them unchecked could change a queued call. The refusal names the
safe way: a default function on the added field. The reproduction `state/clock_container_default_refused` is an expected failure.
