# An outdated rollout moved the tag behind a later release

**Found by** a model acting as tester, on real processes.

**Symptom.** Repeating `rollout rollback 1` after the module was released again moved the tag back, and downgraded the later spawns. Resuming an interrupted rollout after a later release set the tag to the older module.

**Cause.** A rollback compared only the tag's module, and `Resume` checked nothing.

**Fix.** Only the latest release that has moved a tag, and is not rolled back, may change it. That permits undoing releases newest first. A rollback leaves the spawns while the tag names their module.
`Resume` is refused after such a release, and beside an active rollout that would refuse its start. Allowing each rollout one move back was rejected: a first rollback can be outdated too.

A `tag set` during a soak was [a separate bug](release-overwrites-tag-set.md).

**Test.** `rollback_moves_its_tag_only_while_no_later_release_stands` and `rollout_is_not_resumed_beside_or_after_a_later_release_of_its_tag`. Seen to fail against the crate without the fix.

**Cost.** None.
