# Concurrent moves time out over slow links

**Found by** a model acting as tester, on real processes. It is a regression of [the bound on transfers](../design/system-share.md), and is open.

**Symptom.** With a link delay of 50 ms, 64 of 100 requested moves into one shard failed with "timed out waiting for shard=2, the destination". All 100 had succeeded before. Nothing is lost, and the components do not stop.

**Cause.** A move holds one of the destination's four slots for several round trips, which allows about four moves a second. `PREPARATION_TIMEOUT` runs while a move waits for a slot.

**Why the bound stays.** Without it, simultaneous moves stalled their destination for seconds.

**A possible fix,** not built: extend the deadline while the destination answers that its slots are in use. That answer must differ from the one for a module that is being compiled, and the reservation of disk space must last as long.

**Test.** `core/concurrent_moves_time_out`, an expected failure.
