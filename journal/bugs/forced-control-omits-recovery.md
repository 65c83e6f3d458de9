# A forced control group omits every later forced recovery

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The control group and a shard had each been forced once, and the cluster was healthy again. The shard was then forced while the control group had its quorum, and confirmed increments 1 to 5. Its old voters returned while the survivor restarted, and fenced it. The next increments returned 1 to 3.
- **Cause:** A regression of [the limit on recorded counts](stopped-survivor-map-prevails.md). `ClusterMap::clamp_recovery_count` records at most 1 for the rest of the cluster's life, so `is_superseded` never holds for old voters whose count is 1.
- **Fix:** None. The limit was kept: before any recovery was recorded this case lost the same writes, whereas the bug that the limit fixes was new, and struck an operator who followed the manual.
- **Tests:** `known/forced_control_omits_recovery`, expected to fail.
