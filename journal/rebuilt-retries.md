# Rebuilt 0.1 code retried for ever

**Found by** a model that read the changelog, and reproduced on real processes.

**Symptom.** A component of 0.1 retried whenever `get_upgrade()` returned a marker. Rebuilt from unchanged source, it retried once a second without end after one upgrade.

**Cause.** Release 0.2 made `get_upgrade()` search a rejection's causes too, under the same name. A relay can pass on one stored marker for every call.

**Fix.** A call of the SDK's `get_upgrade()` no longer compiles, and the error names both replacements: `is_decider_upgraded()` for a retry, and `find_upgrade_marker()` for
the meaning of 0.2. Restoring the meaning of 0.1 would have changed programs of 0.2 just as silently. Deleting the method would have let the compiler suggest the looping one.

**Tests.** `crates/sdk/tests/compile_errors/results.rs`, and the reproduction `known/rebuilt_retry_loops`.

**Cost.** Source that calls it must be edited before a rebuild. Built modules are unaffected.
