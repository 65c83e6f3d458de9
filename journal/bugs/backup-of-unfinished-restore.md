# A backup of an unfinished restore succeeded

- **Found by:** a model acting as a tester.
- **How it showed:** After Ctrl-C during `restore`, status said healthy, and a backup succeeded with 57 of 30,438 rows. It then restored without an error.
- **Cause:** Any leader served a cut, even one that was still loading rows, and verification ignored the row that records a restore's progress. Only an unfinished replacement was reported in status.
- **Fix:** The check of a cut, which both `backup` and `restore` run, refuses a shard whose progress row is unfinished. That also refuses such archives of release 0.2. The control group's row fails a backup before the cut. Loaders and the controller report the wait.
- **Wrong first attempt:** reporting the wait also made `/readyz` fail on every node. `cluster up` then timed out, and a load balancer would have dropped the nodes that the repeated restore needs. Readiness now ignores this one wait.
- **Test:** `shard_must_have_finished_loading`, `backup_restarts_and_restore_resumes_after_every_node_crashes`, `operator/backup_of_unfinished_restore` and `operator/status_of_unfinished_restore`.
- **Cost:** None.
