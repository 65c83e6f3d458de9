# A stopped survivor's map supersedes its successor

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The second survivor had confirmed 10 increments. When the first restarted, both shards lost their leader. After the `vouch` that it waited for, the next increment returned 1. Before the map recorded forced recoveries, the returning survivor was fenced instead.
- **Cause:** Each forced recovery of the control group adds 2^40 to the map's version, so `MapCache::replace_map` adopts the stopped survivor's map. Its counts are 2, so `set_recorded_recovery_count` deposes the serving leader, whose count is 1. `intercept_diverged_message` then lets the recovering replica fence it.
- **Fix:** None yet.
- **Tests:** `known/stopped_survivor_map_prevails`, expected to fail.
