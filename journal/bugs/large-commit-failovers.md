# A large commit deposed one leader after another

**Found by** the audit, and by a model that read [the first answer](../design/election-livelock.md), which only lengthened the timeout.

**Symptom.** On nodes at an eighth of their speed, a delivery of 120,000 writes had no result after 60 s, and caused 13 to 24 elections.

**Cause.** Up to two cores, the thread that commits also sent the heartbeats. A worker thread had the same fault after 3 s, because its node
could not tell a long step from a blocked thread.

**Fix.** Kernel shards run off the socket thread by default, on any machine. A worker thread counts as blocked only in the ticks in which it uses
almost no CPU time, or after 5 s of CPU time in one step. In seven runs, the same delivery then committed in 4.8 to 10.1 s. In the four whose logs were read, its shard kept its leader.

Dividing the commit into steps was rejected without being built: encoding the write set and applying it on each replica are single steps of
the same order.

That left two faults. `worker_count = 1` behaved as before. And throttled nodes handed leaderships to the busy one, which could not take them, so
another shard had an election. A first count, which subtracted every handover, hid that. A stricter one found one such election in five of five runs.

**Second fix.** A real node always runs its shards as workers, apart from the host, and [another thread](../design/event-loop-sharing.md) serves the sockets
during a long step. A node whose worker has not read its queue for a tick announces itself as ineligible. The [doubling timeout](../design/election-livelock.md)
of the failure detector is deleted, because no delivery silences a node any more.

- Only a worker that uses no CPU time at all counts as blocked; the earlier 3 ms a tick would have deposed a step that waits for many slow reads.
- A step that blocks for over 3 s on every leader would still never commit. So the node, and not its peers, allows twice as long after such a step has ended.
- The announcement alone left one election in four runs. The large entry's own packets make a node start measuring its stalls, so the first node to
  measure yielded to peers that were equally throttled, just before all three applied the entry. A replica that holds an unapplied write set of several
  entries now makes its node ineligible, and keeps it from yielding.
- Measuring idle nodes' stalls would remove those handovers too. It was not built: two late ticks would postpone a failback by 90 s.

**What remains.** The shards that share the worker thread wait for the step.

**Tests.** The unit tests in `crates/host/src/worker/backlog.rs`, `crates/host/tests/cluster/long_steps.rs`,
`a_starved_leader_does_not_hand_over_to_a_node_in_a_long_step`, and the reproduction `replication/large_commit_deposes_leaders`.
