# Two kinds of copy passed for the original directory

- **Found by:** a model acting as a tester.
- **How it showed:** A first node that was restored from a copy taken before the cluster grew acknowledged writes in a partition.
- **Cause:** The identity marker was renewed only at a start, so a restore in place that skips unchanged files kept it. A copy that 0.1 or 0.2 wrote has no marker.
- **Fix:** The marker is also renewed whenever the seeds change. The second case is open: such a copy holds exactly the files of a single-node cluster that is being upgraded, so refusing it would stop every such upgrade until an operator vouched. Another model proposed two options that have not been tried: accept that cost, or treat a file that was created after its modification time as a copy, which detects `cp -a` but not a plain `cp`.
- **Test:** `replication/undetected_copy_leads --in-place`. Without the option it is expected to fail.
- **Cost:** One synced file for each change of the nodes.
