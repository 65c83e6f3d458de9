# Two more forced recoveries fence voters that have not diverged

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** Every forced recovery named node 1 of 3. When nodes 2 and 3 returned, all 4 of their replicas were fenced, and said that they may hold the only copy of confirmed writes. They had been rebuilt before counts could be skipped.
- **Cause:** `Membership::has_diverged_from` reads a difference of over 1 between two counts as a skipped value. Two consecutive forced recoveries of one history give the same difference.
- **Fix:** A survivor that has missed a recorded recovery skips 128 values, and only a difference of over 64 counts as a skip.
- **Limit, by reading only:** After such a skip, a returning voter of a forced history is fenced even if the survivor descends from it. It keeps its data.
- **Tests:** `known/third_force_fences_ancestor`.
