# A forced recovery overlooked a working leader

- **Found by:** a model acting as a tester.
- **How it showed:** A follower of an idle shard was cut off from its peers, and forced. The real leader acknowledged ten more writes, which vanished after the partition.
- **Cause:** The command asked only the survivor for a leader, and the other replicas only for a newer log.
- **Fix:** It refuses if any replica that it reaches knows a leader.
- **Test:** `replication/force_recover_ignores_working_leader`.
- **Cost:** Just after a leader fails, the command is refused until every survivor has noticed.
