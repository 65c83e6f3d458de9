# Paused voters reissue their stale map

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The control group and the shard had each been forced once. Two voters were then paused. The third was forced, created a token, confirmed increments 1 to 5, and was paused. The two resumed beside a node that had its map. That node then refused the token, and the next increment returned 1.
- **Cause:** A regression. The map [does not record the second forced recovery](forced-control-omits-recovery.md), so the old leaders do not step down. `Controller::supersede_map_version` then reissues the old history's map above the survivor's, and the two voters commit it.
- **Fix:** None yet.
- **Tests:** `known/paused_control_reissues_map`, expected to fail.
