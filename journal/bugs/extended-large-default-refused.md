# An extended large default was refused

**Found by** a model acting as tester, on real processes.

**Symptom.** A parameter's defaulted struct, whose default exceeds 64 KiB, gains an optional field. The upgrade is refused.

**Cause.** The SDK declares only the hash of such a default, so the check cannot add the new field to the old value.

**Fix.** The [hash](large-defaults.md) was removed.

**Test.** The reproduction `state/extended_large_default_refused`.
