# A shard that needed replacement was healthy at each election

**Found by** the simulator, when longer names changed the timing of a seed.

**Symptom.** A forced shard that lacked commits was reported as healthy for an instant, so the simulated operator did not replace it.

**Cause.** The kernel reports that conflict, and a new leader has no kernel until its first commit.

**Fix.** Until then, the leader of a shard that was ever forced reports that it has yet to check the recovery.

**Test.** None is scripted. The simulator failed without the fix, and a seed reproduces only at its commit.

**Cost.** None.
