# `rollout rollback` undid too little, or too much

**Found by** models acting as testers.

**Symptoms.** With `rollout start` still running, `rollout rollback` exited with 0 and 16 components ended on the new module. The rollback
of an aborted rollout also undid the seven upgrades of a later one.

**Causes.** Aborting did not stop a batch in flight. A target counted as upgraded if it ran the module in the next incarnation, whoever
had requested that.

**Fix.** Each upgrade carries its rollout's key into the history. After the abort, `rollback` cancels that key in the admin lane of each
target in doubt: the next batch, and those that failed. An upgrade is then either in the history or refused. Records of earlier format
versions have no key, and are attributed as before.

The first version of this fix missed a batch that release 0.2 had saved and the new binary performed, as another model found with
`operator/rollout_batch_of_release_0_2`. A session's upgrade that names its incarnation and has no key is now attributed as before too.
A target with the rollout's key counts even beyond the next batch, because a backup's record of the progress can be older than its shards.

A model found two more cases by reading the code. Such a backup can also hold a queued upgrade beyond the next batch, so in a restored
cluster `rollback` cancels its key in every unrecorded target with queued events (`operator/rollback_after_restore_skips_queue`, in which
a message stands for the upgrade). And the Rust client's `upgrade` with `expected_incarnation` counted as a rollout's, so it now sends a
random key. A session that calls `Admin` itself with that option and no key sends the same bytes as a rollout of release 0.2, so no node can
tell them apart. That case is open, and a model confirmed it on real processes: of seven such upgrades, the rollback undid the one in the
next batch. `operator/rollback_of_other_rollout --admin` is expected to fail.

A target that another command upgraded to the same module now counts as skipped. The test
`components_that_changed_after_planning_are_not_upgraded_again` expected it to count as upgraded, which was this bug.

**Tests.** `crates/cli/tests/clients/rollouts.rs`, and the reproductions `known/rollout_rollback_misses_batch` and
`operator/rollback_of_other_rollout`.

**Cost.** One commit for each target in doubt, whose history shows a cancelled attempt.

**In 0.4** only the rollout's key attributes an upgrade to it. The rollback names each target of the last batch that it skips for that reason.
