# A voter that was created again could restart its shard empty

Found by a model acting as tester, on real processes, as gaps in the fix of `two-voter-disk-loss.md`.

| Symptom | Cause | Fix |
|---|---|---|
| Both disks of a group of two were lost in turn. `vouch` for the voter that had been created again succeeded, and existing components answered 404. | Nothing recorded that its empty log was incomplete. | The log is marked as after a repair. It refuses `vouch`, and `force-recover` refuses it while it is empty. |
| A disk was lost while a promotion was pending. The group stayed without a leader. | The invitation required the newest appended membership to have the same two voters. | Only the applied membership counts. The invited voter's recovery finds any newer one, and needs an intact voter in each of its majorities. |
| One of two voters restarted on a disk that held an earlier replica. The group stayed without a leader. | The invitation was ignored while any replica existed. | The membership in the invitation removes that replica first. |

**The mark alone was not enough.** An incomplete log needs a majority of intact ones, which two voters cannot have. So it answers its peer as a lost replica does, and an invitation
lets it finish one query. That also ends the same wait after a repair of one of two logs. Counting any answer of the peer was rejected, because the peer may be recovering on an older disk itself.
The new test then showed that the empty voter, in term 0, confirmed the bootstrap of its wiped peer. Refusing that for every incomplete log left new groups
unable to form in 12 of 1,900 random seeds, so the voter starts in term 1 instead.

**Not fixable.** A follower holds the demotion of a dead voter but has not learned that it committed, and the leader's disk is lost. The follower cannot tell this from a group in which the
other two overwrote that entry and went on. Two of three voters are then faulty, and the group waits for the dead node or for `force-recover` (`group_that_loses_a_disk_while_it_demotes_a_dead_voter_waits_only_until_that_returns`). If the demoted voter runs, the group recovers by itself.
A second model checked this by reading. Another rule for committing a demotion could at most shorten the window: until the follower has the entry, the same two faults stop any group of three.

**Cost.** If the intact voter restarts before the other has caught up, it needs `vouch`.

**Tests.** `crates/replication/tests/cluster/two_voters.rs`, which wipes each voter at each millisecond of a promotion, a demotion and a move. `replication/vouch_empties_recreated_voter`,
`replication/disk_loss_during_promotion` and `replication/old_replica_blocks_voter_invitation`.
