# A takeover hid the fence from a waiting process

**Found by** the audit's `zombie-process-under-load`, in one of three runs.

**Symptom.** A running process whose session another had taken over ended with `no_stored_result` instead of `session_fenced`.

**Cause.** A takeover now frees the numbered results of a predecessor with automatic cleanup. Freeing a pending result answered its waiting request with `NoStoredResult`.
It showed only if a call was in progress at the takeover.

**Fix.** A waiting request for a number from before the owner's first one gets `SessionFenced`.

**Test.** `process_that_awaits_a_result_which_a_takeover_frees_is_told_that_it_is_fenced`.
