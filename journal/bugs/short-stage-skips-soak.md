# A stage that ran out of targets skipped its soak

**Found by** a model acting as tester, on real processes.

**Symptom.** `--canary 5` with four components moved the tag after 0.5 s, without a soak or a promotion. When the selected contracts ended during the first soak, the tag moved in the second stage.

**Cause.** A stage soaked only at `upgraded_count >= limit`, and the driver released in any stage once no target was pending.

**Fix.** `Rollout::is_stage_complete` also holds when every target is processed and one is upgraded. The control group derives that, so a resumed rollout reaches the same state; a step of the driver
would have had to be repeated after each halt. A tag's later stages first search for new components, once: searching until the stage is full would never end with short-lived contracts.

A rollout without any canary still moves its tag, as the manual says.

**Test.** `stage_that_runs_out_of_targets_soaks_and_awaits_its_promotion`, and the simulator's check of a rollout's state, which had allowed this. The first was seen to fail without the fix; the simulator was not run without it.
`stage_whose_targets_have_ended_takes_the_tags_new_components_and_does_not_move_the_tag` replaces a script that fails on 0.4.

**Cost.** One search of all shards for each further stage of a tag's release.
