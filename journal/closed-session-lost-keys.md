# Closing a session deleted its idempotency keys

**Found by** a model acting as tester. The manual admitted it.

**Symptom.** A timeout left Python's `with` block of a keyed session, which closed it. The repeated payment ran a second time.

**Cause.** `Close` freed every row of the session, although its key could open it again.

**Fix.** `Close` ends the session as a revocation does, so its keys stay until they expire. It still releases the references and numbered results,
a page at a time, because a worker that opens and closes one session would otherwise accumulate them. An open waits for that release, which
would remove the names that the new process receives. The clients mark the keys that they generate for sessions. Nobody can open those
again, so closing them frees everything at once. Only an operator's `--discard-keys` deletes unexpired keys.

**Tests.** `closed_session_keeps_its_keys_and_nothing_else` in the kernel, and the reproduction `known/session_close_deletes_keys`.

**Cost.** A closed session with unexpired keys still counts towards its client's limits. That includes any session of a 0.2 client that made keyed calls. One new table.
