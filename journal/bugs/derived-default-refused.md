# Adding two fields to a defaulted struct was refused

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A parameter's defaulted struct gained an enum and a `#[serde(default = "..")]` integer. No flag permitted the upgrade, although each field alone is accepted.

**Cause.** The enum makes the encodings differ, so [`fill_absent_fields`](extended-defaults.md) runs. It supplies the function's result, while the derived `Default` has zero.

**Fix.** The comparison removes the added fields from the new value, instead of predicting them for the old one. The running module does not read them,
so no value of theirs is a change. They are kept if the new type also [lacks an old field](renamed-field-in-default.md).

**Test.** The reproduction `state/derived_default_refused`.
