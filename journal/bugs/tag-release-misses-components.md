# A release by tag missed components that earlier rollouts had left

**Found by** a model acting as tester, on real processes.

**Symptom.** After a repeated release, a second rollback or an accepted failure, components stayed on an old or defective module. Every later release by the tag missed them, with exit code 0.

**Cause.** The control group inferred from the latest rollout's counts whether any were left. A rollback took every later incarnation for another's upgrade.

**Fix.** The search asks the components. One that was a target of the tag's rollouts, and runs one of their outdated modules, becomes a failed target, which aborts the planning and lists it. A release of the tag's
own module upgrades it instead. A rollback that has moved the tag back restores every such component that runs its module. [The design](../design/tag-membership.md) has the alternatives, and what stays open.

**Test.** `canary_that_another_request_has_restored_halts_the_release_and_the_next_until_it_is_retried` and `rollback_of_a_tag_restores_what_the_tags_other_rollouts_have_given_its_module`. They were not run without the fix;
the five scripts that they replace fail on 0.4.

**Cost.** From a tag's third module on, each search also lists all components with the plan's labels, and all rollouts.

**Regression.** A model acting as tester repeated a finished rollback after its module had been released again, which downgraded that release with exit code 0. The wider rule applied for as long as
the tag had its previous module. It now applies to the rollback that moves the tag. A repetition restores only the incarnations that this one has listed, so it still retries their failures, and needs no clock.
It misses those in a shard that the first never searched; the next release lists them. `releases/repeated_rollback_undoes_later_release` failed before, also with `--canary`.
