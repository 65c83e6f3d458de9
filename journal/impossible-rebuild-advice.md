# `migrate` advised a rebuild that does not compile

**Found by** a model acting as tester, on real processes.

**Symptom.** `migrate` fails for a correct module of the 0.1 SDK with two maps of one type. Its only advice is to rebuild the unchanged source, which `#[data]` refuses because a parameter's type is `untagged`.

**Cause.** A regression of the [refusal of ambiguous migrations](migration-by-another-type.md). `deliver_migration` offers no confirmation, and no longer names the remedy of reading each entry.

**Open.** No fix was attempted.

**Test.** `state/migrate_advises_impossible_rebuild --sdk-0.1`, an expected failure.
