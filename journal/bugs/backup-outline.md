# A backup had an effect without its cause

- **Found by:** a model acting as a tester.
- **How it showed:** A `deploy` completed while a backup waited for a failover. The archive had the client's later write, but not the name.
- **Cause:** Names, rollouts and the list of shards come from a capture of the control group before the shards' cut, and were never compared with its state after the cut.
- **Fix:** The later capture of the control group, which was already read for the modules, must have the same names, rollouts, shards and restore progress. Otherwise the backup starts again.
- **Rejected:** taking the names from the later capture. A name could then refer to a component that the cut lacks.
- **Failed attempt:** The first fix compared each rollout's progress too. Another tester, also a model, saw 4 of 9 backups use up their attempts during a rollout of 6,001 components. Progress is now exempt: the upgrades' own records show what it lacks.
- **Test:** `operator/backup_effect_without_cause` and `operator/backup_during_rollout`.
- **Cost:** A backup repeats if such a row changes between its two captures, which are a few round trips apart. Ten such attempts in a row fail it.
