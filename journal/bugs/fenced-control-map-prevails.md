# A fenced control group's map replaces the serving one's

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The first survivor created 30 tokens and was stopped. After it had returned and been fenced, `token revoke` exited with 0 and no warning, but that token still worked 10 s later. Tokens that the serving control group had created before and after the return got status 401. Wiping the fenced node did not help.
- **Cause:** `Controller::recover_map` adds the same 2^40 in both histories, and `MapCache::replace_map` compares only versions. Nodes therefore ignore the serving controller's maps until it has made more changes than the fenced one had.
- **Fix:** When the leader of a forced control group learns of a map version above its own, it reissues its map 2^32 above that one (`Controller::supersede_map_version`). A fenced or deposed leader commits nothing, so the last map is the serving history's.
- **Cost:** Nodes can use the other map until that commit reaches them. While both histories have a leader, their maps alternate.
- **Tests:** `known/fenced_control_map_prevails`, `known/fenced_control_map_prevails --wipe`.
