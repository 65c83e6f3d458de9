# `migrate` ran the step of a collection that only a `previous` type holds

**Found by** a model acting as tester, on real processes.

**Symptom.** Version 2 replaces one of two maps of `Balance` with its total. `migrate` converts the other map's entries with the removed map's step: 7 shares become 700.

**Cause.** `has_several_handles` counts the handles in the manifest's fields, which omit those of `previous` types. The 0.1 SDK registers the entry types of a `previous` type first, and migrates with the first.

**Failed attempt.** The manifest shows that a schema has earlier versions, but not their types. So the kernel refused the migration if a kind, a handler or a later entry schema reads an earlier version.
The first test passed. But `histories_that_begin_with_the_released_sdk_keep_every_record` failed at seed 201, where a correct module with several versioned types could no longer migrate, so it was undone.
It also missed a second type that the entry schema's own `previous` type holds: that manifest equals the one of any value type with a step.

**Open.** Counting the handles in the manifests of the component's past modules was not tried. It could refuse the first test's module, but not the second's.

**Tests.** `state/migrate_runs_previous_step --sdk-0.1` and `state/migrate_runs_nested_previous_step --sdk-0.1`, both expected failures.
