# An outage at the tag's move stranded spawns

**Found by** a model acting as tester, on real processes.

**Symptom.** A shard did not answer when a rollout moved its tag. The rollout completed, and that shard's recent spawns kept the old module.

**Cause.** The search after the move was the driver's volatile duty, and `EndSearch` can only remove unsearched shards, so its silent ones were dropped.

**Fix.** The commit that moves the tag marks every shard as unsearched. The driver's flag is gone.

**Test.** `complete_rollout`, in the controller's tests, asserts that the completion is refused before that search. Seen to fail against the crate without the fix.

**Cost.** A tag's rollout completes only once every shard has answered.
