# Viewers read a rollout's arguments

**Found by** a model acting as tester, on real processes.

**Symptom.** `rollout list --json` gave a plain viewer, and another application's release token, the arguments that the audit log hides from them.

**Cause.** The control group returned the stored plan.

**Fix.** Every response replaces them by the text `(hidden)`, unless the caller is the driver, may read state, or may run that plan.

**Test.** `arguments_are_hidden_from_tokens_that_can_neither_read_state_nor_run_the_rollout` fails without the fix.

**Cost.** None.
