# Adding a field to a defaulted struct was refused

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A parameter had a `#[serde(default)]` struct, which gained a `#[serde(default)]` enum field. No flag permitted the upgrade.

**Cause.** The [comparison of defaults](idle-records.md) saw the added field in the new value only.

**Fix.** The old value's absent fields get their declared defaults before the comparison.

**Test.** The reproduction `state/extended_default_refused`.

**Cost.** None.
