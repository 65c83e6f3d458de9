# A failover disabled `--rollback-on-halt`

**Found by** a model acting as tester, on real processes.

**Symptom.** The control leader died between a canary's upgrade and its record. The canary trapped, and the rollout halted as having "upgraded nothing".

**Cause.** The automatic rollback and the command read `upgraded_count == 0` as no upgrade.

**Fix.** Both ask `Rollout::may_have_upgrades`, which counts `Requested` targets. Failed targets do not count, so a halt for refused upgrades still starts no rollback.
The next release by the tag finds such a canary by [its live state](tag-release-misses-components.md).

**Test.** `halt_starts_the_rollback_of_upgrades_whose_results_are_not_recorded`. Seen to fail against the crate without the fix.

**Cost.** A halt without a recorded upgrade reads the targets once.
