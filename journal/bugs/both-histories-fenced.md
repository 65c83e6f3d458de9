# Returning voters fence a follower of the history that fences them

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** Voters that had replaced a forced survivor returned while a follower of the forced group was recovering. They were fenced, and so was that follower. After another voter's restart the shard waited for it until its node was wiped.
- **Cause:** In `intercept_diverged_message` a recovering replica yields to any leader, even one that is fenced a moment later. The fence is [stored](restart-reverses-fence.md), and a fenced voter answers no recovery query of its own group.
- **Fix:** A recovering replica with more forced recoveries no longer yields once a member has sent it a Raft message. No recovering member sends one, so its group has not been down as a whole. It [fences the other history](running-survivor-displaced.md) instead.
- **Rejected, not built:** Exempting every recovering replica that has other voters. A forced group that returns late would then displace the history that has served since.
- **Tests:** `known/both_histories_are_fenced`, also with `--kill`, and `forced_group_without_a_quorum_fences_the_old_voters`. `late_survivor_of_a_grown_group_is_fenced_by_the_old_voters` guards the late return.
- **The other order:** A follower that heard the other leader before any running member of its own group was still fenced. It now prevails if its stored map [records its forced recovery](restart-reverses-fence.md#before-any-contact), which shows that the other history cannot have served since with that map. `recovering_follower_of_a_recorded_history_is_not_fenced_by_the_old_leader` shows that order. Without a record, the follower is still fenced.
