# Python's `close` returned although calls were not saved

**Found by** a model acting as tester, on real processes.

**Symptom.** A process whose session had expired or was taken over started three calls, and `close()` returned. None ran.

**Cause.** `close` ignored the errors of an ended session, since there is then nothing to free.

**Fix.** `close`, and the end of a `with` block, raise the error of a command that the session's end left unacknowledged. They do not if the application has received such an error since its last
command, or if the block is already raising one, so a program that handles `SessionFencedError` can still clean up.

**Test.** `connectors/python_close_hides_unsaved_calls`, also with `--takeover`, and `test_leaving_a_fenced_session_reports_its_unsaved_call`.

**Cost.** None.
