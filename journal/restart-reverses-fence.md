# A restart made a fenced history serve again

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A survivor that its group had replaced was forced, and the returning voters were fenced. After a restart of all nodes, increments that had returned 1 to 10 returned 1, 2 and 3, and every shard was healthy.
- **Cause:** The [fence](stopped-survivor-returns.md) was only in memory, so the old voters recovered among themselves. Status also omitted fenced replicas outside the shard's placement.
- **Fix:** The fence is a metadata value of the log, which a repair keeps. Only a forced recovery or the creation of a new replica clears it. `cluster status` warns of each fenced replica.
- **Rejected, not built:** Letting a recovering replica prevail over a leader with fewer forced recoveries. A survivor that returns after a week would then displace the history that has served since.
- **Tests:** `known/restart_reverses_fence` and `fence_survives_a_restart_until_its_replica_is_forced`.
- **Cost:** When an operator chooses the fenced history, its other replicas stay fenced, and their nodes must be wiped.
- **What remains:** If such voters return while the survivor is down or still recovering, nothing fences them, and they serve. While it is down, their logs cannot show that it was forced. The survivor used to wait unreported. It now answers their removal, so their leader fences it and status names it (`restarted_survivor_is_fenced_by_the_voters_that_replaced_it`). Its writes are kept, but not served, so `--before-contact` is expected to fail.
