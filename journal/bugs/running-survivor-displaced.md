# Old voters displace a running survivor that has no quorum

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A forced group's two followers were down when the voters that had replaced its survivor returned. Increments returned 1, 2, 3, and then 1, 2. The followers were fenced, and status did not warn of the survivor.
- **Cause:** Only a leader fenced. In `intercept_diverged_message` a replica with priority that neither led nor recovered ignored the other history's leader.
- **Fix:** Such a replica fences the other history if its own has more forced recoveries. Equal counts are still left to the leaders.
- **Cost:** The shard is unavailable until the forced group has a quorum, or is forced again. A replica that ran on while cut off fences the old voters even if they have served meanwhile, as its leader already did.
- **Tests:** `known/old_voters_displace_running_survivor` and `forced_group_without_a_quorum_fences_the_old_voters`.
