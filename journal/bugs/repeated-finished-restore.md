# A repeated restore told the operator to discard a restored cluster

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The command was killed between its last commit and the response. Its repetition said to restore into a new cluster.
- **Cause:** A finished restore of the same archive got the refusal for any used cluster.
- **Fix:** The refusal says that this backup's restore has finished, and in which generation.
- **Exit code:** For the cluster, the repetition is the same request as that of an operator who wants to return to the backup a week later, for whom success would be a wrong answer. So the command keeps a local file from before its last request until it has printed its result. A run that finds the file of this archive and generation, under 10 minutes old, succeeds. Any other still exits with 1.
- **Tests:** `replication/restore_refuses_last_repetition`, also with `--exit-code`.
- **Cost:** That file.
