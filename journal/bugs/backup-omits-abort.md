# A backup lacked a rollout's abort

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A rollout was aborted while a backup waited for a failover. The archive had a later write and the abort's audit record, but the rollout was soaking.
- **Cause:** The [comparison of the control group's two captures](backup-outline.md) exempted a rollout's whole row, and not only its progress.
- **Fix:** It compares each rollout's revision, which counts the changes of its state.
- **Tests:** `operator/backup_omits_rollout_abort`.
- **Cost:** A backup starts again if a rollout changes its state around the cut.
