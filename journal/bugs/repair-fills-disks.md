# The repair of one lost node filled a second

**Found by** a model acting as tester, on 0.4 with default settings. Four nodes had 1,060 MiB free each, and two shards stored 1,040 MiB each.
One node was killed. A minute later a second exited with 74, and all four shards stopped, the empty ones too. In one run a shard stayed down
after every node had been restarted, because the dead voter had been removed and the full node exited again.

**Cause.** The quotas that protect the reserve apply to deliveries. A snapshot is no delivery: its receiver wrote every chunk, and the planner knew
neither sizes nor free space. Drains, balancing and `set-replicas` use the same path.

**Fix.** The receiver decides, and the planner reacts: see [snapshot admission](../design/snapshot-admission.md).

Making a move wait for ever had consequences that the report did not name. Each was found by reading the users of "moving" and "learner":

| A waiting move would have | Now |
|---|---|
| Held one of 8 moves, and one of its node's 2, so that small shards were never repaired | It counts toward neither |
| Made `set-replicas 5` irreversible, since a moving shard does not shrink | The waiting member is removed first |
| Left a shard degraded for ever after a move for balance | The replica returns to its former node |
| Made every remaining node unready, so that a load balancer dropped them all | A waiting learner does not count for readiness |
| Blocked the return of the leadership to the preferred node | A learner that has refused blocks no handover |
| Pinned the leader's rows, its log and one of its 4 transfers | A refusal releases all three |

**Tests.** `crates/host/tests/cluster/snapshot_space.rs` measures simulated disks, and asserts at each step that none reaches into its reserve: a repair that waits
and continues, one that finds the only node with room, two snapshots of a drain that fit only singly, `set-replicas`, and balancing.
`crates/replication/tests/cluster/snapshots.rs` has a disk that fills during a transfer, briefly and for good, and a voter and a learner at the reserve.
All eight fail if the receiver takes its space to be unlimited.

**Cost.** A shard without a spacious node stays on two replicas, until an operator frees space. Each full node that the planner tries delays a repair by about a second.
The header of a snapshot and a node's report each have one more field.

**Not covered.** A replica that catches up from the log, because nothing has been truncated yet, is not checked. Such a log normally has at most 64 MiB.

**Regression.** A model acting as tester found that the first version of this fix let no voter catch up below 0.75 reserves, even with a shard of 1 MiB. Clients are still served there, so the next node
of a rolling restart stopped the shard, and with it the terminations that would have freed space. A voter's limit was fixed at 0.75 reserves. It is now three quarters of the reserve or of the free space
at the header, whichever is less, and the chunks are checked against that same limit. The tests are `voter_installs_a_small_snapshot_on_a_disk_far_below_its_reserve` and
`snapshot_of_a_voter_below_its_reserve_pauses_after_a_quarter_of_the_free_space`. Both failed without the change. A voter that needs more than that quarter still waits for space.
