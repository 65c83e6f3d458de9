# A rollout counted upgrades that were undone

**Found by** a model acting as tester, on real processes.

**Symptom.** `cluster recover` of a data shard undid the canaries' upgrades, or `vatwork rollback` restored one. The rollout completed with "4 of 4" and moved its tag.

**Cause.** Only the control group's recovery interrupted rollouts, and `Upgraded` was never compared with the component again.

**Fix.** A shard's recovery interrupts the active rollouts. Each check already reads every upgraded target, and now compares its module; `RetractUpgrades` records the result. A target at its previous incarnation
is upgraded again at once, and its stage soaks again. One that another request has changed fails when the rollout would move its tag or complete, so `--max-failures` and `resume --force` apply.

Upgrading that one again would override an operator. Marking it as skipped would give exit code 0, and a later driver would not count its traps.

**Test.** `recovery_of_a_shard_interrupts_a_rollout_whose_undone_upgrades_are_then_repeated`. Seen to fail against the crate without the fix.
`canary_that_another_request_has_restored_halts_the_release_and_the_next_until_it_is_retried` replaces a script that fails on 0.4. `operator_tools/recovery_does_not_interrupt_rollout` runs the driver through a recovery.

**Cost.** Every active rollout needs a `resume` after any forced recovery. A hotfix of an upgraded target halts its rollout.
