# Two more forced recoveries fence voters that have not diverged

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** Every forced recovery named node 1 of 3. When nodes 2 and 3 returned, all 4 of their replicas were fenced, and said that they may hold the only copy of confirmed writes. They had been rebuilt before counts could be skipped.
- **Cause:** `Membership::has_diverged_from` reads a difference of over 1 between two counts as a skipped value. Two consecutive forced recoveries of one history give the same difference.
- **Fix:** None yet.
- **Tests:** `known/third_force_fences_ancestor`, expected to fail.
