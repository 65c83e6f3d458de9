# Python's `close` returns although calls were refused

**Found by** a model acting as tester, on real processes.

**Symptom.** On a healthy cluster, a program started 300 calls of 200 kB to a component in another shard, and left its session's `with` block, which "waits until every call is saved".
Nothing was raised, and 173 calls ran. With a suspended target, 513 of 17,000 small calls were missing. Only each call's `Pending` had the refusal, `queue_bytes`.

**Cause.** `Submission.set_error` records an unacknowledged command's error for `close` only if it is one of `SESSION_ENDING_ERRORS`. The [earlier fix](python-close-hides-unsaved-calls.md) left out the other final refusals.

**Fix.** A session counts the refusals of unacknowledged commands, and subtracts each that its `Pending` raises. `close` raises if any remain, after it has closed the session.
The rule for an ended session, that one received error stands for all, would hide the other refusals. Rust's `Session::close` had the same mistake and has the same fix.
The count takes constant memory, so the raised error can be that of another refused call.

**Test.** `connectors/python_close_hides_refused_calls`, also with `--suspend`, `test_leaving_a_session_reports_only_unread_refusals`, and for Rust `close_reports_only_unread_refusals`.

**Cost.** A program that reads a refused call's result only after `close` gets the error from both.
