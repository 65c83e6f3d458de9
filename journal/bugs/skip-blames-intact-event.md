# A skip removed an event for the failure of a restore hook

**Found by** a model acting as tester, on real processes.

**Symptom.** A trap had suspended an escrow before its backup. After the restore and an upgrade, the hook failed. `queue` blamed the old event, and `resume --skip` made that `#[must_complete]` message a dead letter.

**Cause.** `trapped_lane` stays set until its event has run, and any later suspension by a trap was attributed to it. A module that fails to load had the same effect.

**Fix.** The event can be skipped only if the suspension's reason is that of a trapped delivery. Clearing `trapped_lane` was rejected, because the event must stay the next one.

**Test.** `event_that_trapped_earlier_cannot_be_skipped_for_a_failure_of_the_hook` failed without the fix, and replaces the script, which held.

**Cost.** None.
