# `cluster recover` waits for the control group's restarted sole voter

**Found by** a model acting as tester, on real processes. Open.

**Symptom.** A cluster that release 0.3 had forced was restarted on 0.4 while its lost nodes were still members. `cluster recover --lost-nodes`
timed out with `node=3 did not answer`, although that node ran. A cluster with one replica does the same after a restart of its control node.

**Cause.** `Survey::has_quorum` counts a sole voter that waits for a lost node, because the removal of that node ends the wait. The removal is a commit of the
control group, so the rule is circular for shard 0.

**Test.** `known/recovery_waits_for_restarted_sole_voter`. It passes with `--vouch`.
