# The log for a stopped follower filled its leader's disk

- **Found by:** a model that read the journal. Reproduced on real processes.
- **How it showed:** A component overwrote one row while a follower was stopped. The leader ran out of space and exited.
- **Cause:** The limit on the retained log ignored the free space.
- **Fix:** Each group retains at most half of the free space beyond half the reserve. That limit falls as the disk fills, so it holds for any number of groups.
- **Tests:** `replication/retained_log_fills_disk`.
- **Cost:** On a nearly full disk a lagging follower needs a snapshot sooner, and under heavy writes more than one.
- **The first fix was incomplete:** The leader still ran out of space, more often on an idle machine. Sampling its directory showed 73 MiB of log on a disk of 104 MiB, long after the retention had ended. There were two more causes:
  - The control group's few idle entries retained the oldest segment, and all later ones, until the garbage exceeded the live bytes by 32 MiB. An oldest segment that is under 1/16 live is now copied at once.
  - Truncation ran every 500 ms and dropped half of the entries, so the log held about a second of writes, whatever the disk. When the excess takes an eighth of the usable space, it now runs every 20 ms, and the worker's leaders propose nothing meanwhile.
- **Further tests:** `sparse_segment_is_released_before_garbage_accumulates` and `proposals_wait_for_truncation_on_a_nearly_full_disk`.
- **Limit:** A follower truncates as urgently, but does not slow its leader.
