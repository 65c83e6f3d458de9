# A stopped survivor's map supersedes its successor

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The second survivor had confirmed 10 increments. When the first restarted, both shards lost their leader. After the `vouch` that it waited for, the next increment returned 1. Before the map recorded forced recoveries, the returning survivor was fenced instead.
- **Cause:** Each forced recovery of the control group adds 2^40 to the map's version, so `MapCache::replace_map` adopts the stopped survivor's map. Its counts are 2, so `set_recorded_recovery_count` deposes the serving leader, whose count is 1. `intercept_diverged_message` then lets the recovering replica fence it.
- **Fix:** A control group that has been forced records a count of at most 1 (`ClusterMap::clamp_recovery_count`). That supersedes voters that were never forced, and no forced history. The serving control group then [supersedes the other map](fenced-control-map-prevails.md).
- **Cost:** Once the control group has been forced, the map no longer orders two forced histories of a shard. Their own counts do, as if the control group were down.
- **Rejected, not built:** Ordering the maps by the time of the forced recovery. It trusts clocks, and could choose another history than replication does.
- **Limit, by reading only:** A count of 2 or more that the control group recorded before it was forced still applies on a node that has it, even if the control group's survivor had missed it.
- **Tests:** `known/stopped_survivor_map_prevails`.
