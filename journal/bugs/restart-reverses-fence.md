# A restart made a fenced history serve again

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A survivor that its group had replaced was forced, and the returning voters were fenced. After a restart of all nodes, increments that had returned 1 to 10 returned 1, 2 and 3, and every shard was healthy.
- **Cause:** The [fence](stopped-survivor-returns.md) was only in memory, so the old voters recovered among themselves. Status also omitted fenced replicas outside the shard's placement.
- **Fix:** The fence is a metadata value of the log, which a repair keeps. Only a forced recovery or the creation of a new replica clears it. `cluster status` warns of each fenced replica.
- **Rejected, not built:** Letting a recovering replica prevail over a leader with fewer forced recoveries. A survivor that returns after a week would then displace the history that has served since.
- **Tests:** `known/restart_reverses_fence` and `fence_survives_a_restart_until_its_replica_is_forced`.
- **Cost:** When an operator chooses the fenced history, its other replicas stay fenced, and their nodes must be wiped.

## Before any contact

- **How it showed:** If such voters returned while the survivor was down or still recovering, nothing had fenced them. They served their old state, and fenced the survivor.
- **Cause:** Their logs cannot show that the survivor was forced, and nothing else recorded it.
- **Fix:** The cluster map records each shard's forced-recovery count, which its leader reports. A replica with a lower count does not campaign, and steps down. A recovering replica with the recorded count fences it. Two waits close the races: a forced shard serves only once its own map has the record, and a restarted node only once it has compared maps with its neighbours and the control group's nodes.
- **Rejected, not built:** Fencing a replica on the map's word alone, because it may be the survivor on a rolled-back disk, which must still follow. Unbounded waits, because restarts and `force-recover` must work while the control group is down.
- **Tests:** `known/restart_reverses_fence --before-contact`, and `crates/host/tests/cluster/two_histories.rs`.
- **Cost:** Each wait takes at most 3 s. If the survivor is then lost, the old voters need a `force-recover` of their own.
- **What remains:** Old voters that reach no node with the record receive the same packets as a healthy shard that restarts during a partition, so they serve. If the control group was down from the forced recovery until they return, no record exists, and they fence a recovering survivor.
