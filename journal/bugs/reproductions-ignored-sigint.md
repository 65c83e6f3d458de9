# Reproductions did not interrupt a restore

**Found by** a model, in a CI run.

**Symptom.** In `operator/backup_of_unfinished_restore` and `operator/status_of_unfinished_restore`, the restore finished despite SIGINT. Both passed when run alone.

**Wrong guess.** That the restore finished before the signal. Stopping the process during each check did not help.

**Cause.** The whole suite ran as a shell's background job, which ignores SIGINT, and each child inherited that.

**Fix.** The runner installs a handler for SIGINT, so its children start with the default action. A second model reviewed the change: it alters no script, timeout or verdict.
