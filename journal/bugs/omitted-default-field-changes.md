# A default changed in a field that was omitted as empty

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** An upgrade changed a default, and an idle record's empty list of fees read as `[50]`.

**Cause.** A struct with `#[serde(bound)]` on a member declares no defaults, so `fill_absent_fields` does not restore its omitted field.
[`remove_added_fields`](derived-default-refused.md) then treats that field as added.

**Fix.** Added fields are ignored only if every field that the old value omits could be restored.

**Test.** The reproduction `state/omitted_default_field_changes`.

**Cost.** Adding a field to such a default counts as a change of it.
