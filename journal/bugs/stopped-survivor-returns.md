# A stopped survivor deletes the replica of its successor

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A survivor was forced, and then killed. Another, with a shorter log, was forced and confirmed 10 writes. When the first restarted, the second deleted its replica. The first then waited for the lost node's log position, so the shard was unavailable. No link was blocked.
- **Cause:** Each forced membership has removed the other survivor. An [earlier fix](timed-out-force-recover.md) ordered them by log position, which does not tell which was forced later, and deleted the loser. Old voters that had replaced a forced survivor could delete it too.
- **Fix:** No replica is deleted on the word of a diverged membership. Two memberships have diverged if the newer lists a member that the older has removed, which one history never does. Each survivor also continues in its own range of serials, so that two histories assign no address twice, and stay distinguishable after their survivors have left. A leader announces itself to the other history, whose replicas are fenced if they are recovering or have the lower priority. Status names them. The fence was [at first only in memory](restart-reverses-fence.md).
- **Rejected, not built:** Stopping both sides, because a serving shard should stay available. A history ID in the membership, because release 0.2 could not decode it.
- **Tests:** `known/stopped_survivor_deletes_successor`, also with `--reverse`; `replication/delayed_force_recover_of_other_survivor --both --either-history`; and `crates/replication/tests/cluster/divergence.rs`.
- **Cost:** One new peer message. A fenced node must be wiped.
- **Two survivors that both lead:** They could not tell which was forced later, so the later one could be fenced. The map now [records the first](restart-reverses-fence.md#before-any-contact), and the second takes a higher count. It [skips values](third-force-fences-ancestor.md), because with consecutive counts the first would look like its ancestor, and be deleted once the second survivor had left. `--reverse --paused` and `earlier_survivor_is_fenced_and_kept_after_its_successor_has_left_the_group` show both.
- **What remains:**
  - `replication/delayed_force_recover_of_other_survivor --both` is expected to fail. There the control group has no quorum, and neither the second survivor nor the command reaches the first. They receive the same packets as if it had died, and then the recovery must serve. The first likewise sees only dead peers. Both confirm writes, and no rule can merge them. The script had stopped showing this, because the first survivor could not resolve a name without a control group. It now forces shard 0 there too.
  - [Paused voters](returning-voters.md) whose membership still lists the survivor are deleted. Their logs cannot show which writes were confirmed after the forced recovery.
