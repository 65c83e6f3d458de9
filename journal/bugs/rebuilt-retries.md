# Rebuilt 0.1 code retried for ever

**Found by** a model that read the changelog, and reproduced on real processes.

**Symptom.** A component of 0.1 retried whenever `get_upgrade()` returned a marker. Rebuilt from unchanged source, it retried once a second without end after one upgrade.

**Cause.** Release 0.2 made `get_upgrade()` search a rejection's causes too, under the same name. A relay can pass on one stored marker for every call.

**Fix.** The SDK's `get_upgrade()` has its meaning of 0.1 again, and is deprecated. The warning names both replacements: `is_decider_upgraded()` for a retry, and
`find_upgrade_marker()` for the meaning of 0.2.

The first attempt made each call a compile error, since either meaning changes some programs. That broke every program of 0.2 that calls it, also those that never retry.

**Tests.** `crates/testkit/tests/components/scenarios/relayed_upgrades.rs`, and the reproduction `known/rebuilt_retry_loops`.

**Cost.** Rebuilt code of 0.2 no longer sees a relayed marker until it calls `find_upgrade_marker()`. `is_outcome_unknown()` and built modules are unaffected.
