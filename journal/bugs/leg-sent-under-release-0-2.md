# A leg that was sent under release 0.2 was cancelled after the upgrade

**Found by** a model acting as tester, on real processes with a partition of 1 s.

**Symptom.** A contract sent one leg to another shard's promise, and the nodes were upgraded. The promise resolved before the contract exited, but the leg
became a dead letter. The other leg had committed.

**Cause.** A proof waits for a poll only if its component has a row in `deciders`. That table is new, and no conversion filled it. "A new table needs
no conversion" holds only if a missing row means the same as before; here it meant that the component had never sent to such a promise.

**Fix.** The conversion gives a row to every component without a proof.

**Cost.** Each such component's termination polls the other shards, even if it did not need to.

**Test.** The reproduction `known/leg_of_release_0_2_is_cancelled`.
