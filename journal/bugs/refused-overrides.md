# A refused override printed success

Found by a model acting as tester.

**Symptom.** `vouch` printed "resumed its replicas", and `force-recover` "is now the only voter", although the replica had refused.

**Cause.** The host answered when it had queued the command for the worker.

**Fix.** Each worker reports its replica's result, and the response waits for all of them. The commands print each refusal's reason and exit with 1.

**Test.** `vouching_for_a_disk_ends_the_wait_for_a_dead_node` in `crates/host/tests/cluster/failures.rs`.
