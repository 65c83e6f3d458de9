# A moved canary's traps were forgotten

**Found by** a model acting as tester, on real processes.

**Symptom.** A canary moved, trapped and terminated. After its exit record's collection and a control failover, two traps passed `--max-traps 1`.

**Cause.** The permanent row stayed in the last host. The collection removes the route, so only the home is asked afterwards.

**Fix.** `MoveSignal::RolloutExit` carries the row to the home, in the same channel just before `Collection`. It is a new variant, because a stored `Collection` of 0.4 must still decode. Rows that 0.4 has already left in a host stay there.

**Test.** `rollout_learns_the_traps_of_a_moved_and_collected_target_from_its_home`. Seen to fail against the crate without the fix.

**Cost.** One signal for each such exit.
