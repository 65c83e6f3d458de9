# A repeated restore told the operator to discard a restored cluster

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The command was killed between its last commit and the response. Its repetition said to restore into a new cluster.
- **Cause:** A finished restore of the same archive got the refusal for any used cluster.
- **Fix:** The refusal says that this backup's restore has finished, and in which generation.
- **Limit:** The repetition still exits with 1. It is the same request as that of an operator who wants to return to the backup a week later, for whom success would be a wrong answer.
- **Tests:** `replication/restore_refuses_last_repetition`. With `--exit-code` it is expected to fail.
- **Cost:** None.
