# A wait cycle hides the unknown outcome of a retried call

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A bank debited, and was upgraded before it answered. The retry followed the payer's own promise. The rejection had no upgrade marker, and `is_outcome_unknown()` was false.
- **Cause:** `apply_probe` settles the promise that the author holds, so [`finish_retried_call`](retry-hides-outcome-behind-pipeline.md) cannot add the interruption as a cause.
- **Fix:** A probe that finds its cycle at a retried call rejects the current attempt, which is on the same cycle. The call then ends like any other. The other paths that settle the author's promise, a termination and a lost shard, report an unknown outcome by themselves.
- **Test:** `known/retry_in_cycle_hides_outcome`.
- **Cost:** None.
