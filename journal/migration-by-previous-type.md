# `migrate` ran the step of a collection that only a `previous` type holds

**Found by** a model acting as tester, on real processes.

**Symptom.** Version 2 replaces one of two maps of `Balance` with its total. `migrate` converts the other map's entries with the removed map's step: 7 shares become 700.

**Cause.** `has_several_handles` counts the handles in the manifest's fields, which omit those of `previous` types. The 0.1 SDK registers the entry types of a `previous` type first, and migrates with the first.

**Open.** No fix was attempted.

**Test.** `state/migrate_runs_previous_step --sdk-0.1`, an expected failure.
