# The log for a stopped follower filled its leader's disk

- **Found by:** a model that read the journal. Reproduced on real processes.
- **How it showed:** A component overwrote one row while a follower was stopped. The leader ran out of space and exited.
- **Cause:** The limit on the retained log ignored the free space.
- **Fix:** Each group retains at most half of the free space beyond half the reserve. That limit falls as the disk fills, so it holds for any number of groups.
- **Tests:** `replication/retained_log_fills_disk`.
- **Cost:** On a nearly full disk a lagging follower needs a snapshot sooner, and under heavy writes more than one.
- **Still open:** With the fix, the leader ran out of space in one of three full runs of the reproductions, the only one with 16 scripts at once instead of 10. It also failed when run alone on an idle machine, so load may hide the bug. The cause is not traced, and the test is an expected failure again.
