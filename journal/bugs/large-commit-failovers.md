# A large commit deposed one leader after another

**Found by** the audit, and by a model that read [the first answer](../design/election-livelock.md), which only lengthened the timeout.

**Symptom.** On nodes at an eighth of their speed, a delivery of 120,000 writes had no result after 60 s, and caused 13 to 24 elections.

**Cause.** Up to two cores, the thread that commits also sent the heartbeats. A worker thread had the same fault after 3 s, because its node
could not tell a long step from a blocked thread.

**Fix.** Kernel shards run off the socket thread by default, on any machine. A worker thread counts as blocked only in the ticks in which it uses
almost no CPU time, or after 5 s of CPU time in one step. In seven runs, the same delivery then committed in 4.8 to 10.1 s. In the four whose logs were read, its shard kept its leader.

Dividing the commit into steps was rejected without being built: encoding the write set and applying it on each replica are single steps of
the same order.

**What remains.** `worker_count = 1` behaves as before, so the growing timeout stays. The shards that share the worker thread wait for the step.

Throttled nodes also hand leaderships to the busy one, which cannot take them, so another shard has an election. A first count, which subtracted every
handover, hid that. A stricter one found one such election in five of five runs. The likely fix, not tried, is that a node announces itself as
ineligible during a long step.

**Tests.** The unit test in `crates/host/src/worker/backlog.rs`, and the reproduction `replication/large_commit_deposes_leaders`, which is
expected to fail for what remains, with and without `--single-thread`. Without it the trigger is a race: one delivery showed it in one of three runs on a
loaded machine. Five deliveries in each run did no better, so the script is unchanged.
`expected_failure_of_handover_beside_a_node_in_a_long_step` shows the choice of the busy node deterministically.

**Cost.** Only on nodes with one or two cores. Earlier measurements of this setting found [4 to 15% more CPU time](../design/node-threads.md) for each message,
and [15% less peak throughput](../design/fan-in.md) at a saturated hub.
