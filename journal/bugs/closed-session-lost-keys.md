# Closing a session deleted its idempotency keys

**Found by** a model acting as tester. The manual admitted it.

**Symptom.** A timeout left Python's `with` block of a keyed session, which closed it. The repeated payment ran a second time.

**Cause.** `Close` freed every row of the session, although its key could open it again.

**Fix.** `Close` ends the session as a revocation does, so its keys stay until they expire. It still releases the references and numbered results,
a page at a time, because a worker that opens and closes one session would otherwise accumulate them. An open waits for that release, which
would remove the names that the new process receives. The clients mark the keys that they generate for sessions. Nobody can open those
again, so closing them frees everything at once. Only an operator's `--discard-keys` deletes unexpired keys.

A tester then showed a regression: the next open got the closed session's short timeout instead of its own, so a key expired early. An ended session
now takes its opener's settings, except a shorter timeout.

**Tests.** `closed_session_keeps_its_keys_and_nothing_else` and `closed_session_takes_a_longer_retention_from_its_next_opener` in the kernel, and the
reproductions `known/session_close_deletes_keys` and `clients/closed_session_keeps_short_retention`.

**Cost.** A closed session with unexpired keys still counts towards its client's limits. That includes any session of a 0.2 client that made keyed calls. One new table.
