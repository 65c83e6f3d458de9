# A late discard deleted the keys of a reopened session

**Found by** a model acting as tester, which saw a resent discard delete a later call's result. Its script was lost, and this is the one path that reading the code showed.

**Symptom.** `session close --discard-keys` with a session's first ID, after that session had ended and was opened again, deleted the new process's keys.

**Cause.** An operator's close accepted the first ID as well as the current one.

**Fix.** It accepts only the current ID, which `session list` shows.

**Test.** `late_discard_spares_the_keys_of_a_session_that_was_opened_again` in the kernel.

**Cost.** None.
