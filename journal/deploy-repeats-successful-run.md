# A deployment repeated a successful one

**Found by** a model acting as tester, on real processes.

**Symptom.** The last request of `deploy` is lost, so it warns and exits with 0, and the component later terminates. The next equal `deploy` exits with 0 and creates nothing.

**Cause.** `deploy` reports success although its reservation is unfinished, so the next run counts as a repetition.

**Open.** The reproduction `replication/deploy_repeats_successful_run` is an expected failure.
