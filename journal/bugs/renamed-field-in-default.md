# A rename inside a defaulted struct changed an idle record

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A record lacked the `#[serde(default)]` struct `limits`. An upgrade renamed its field and changed the default, and 1000 read as 5000.
It was refused before e3df40ac.

**Cause.** The comparison [fills](extended-defaults.md) the new name with the new default, and the canonical encoding drops the old name.

**Fix.** The new defaults are not filled in if the old value has a field that the new type lacks.

**Test.** The reproduction `state/renamed_field_in_default`.

**Cost.** An upgrade that both removes a field from such a struct and adds one with a default that is not empty needs `migrate` first.
