# A closed HTTP session kept outcomes that nobody could fetch

**Found by** a model acting as tester, on real processes.

**Symptom.** If a session had made one keyed call, `DELETE` did not free the outcomes and objects of its other calls, and the client's quota filled.

**Cause.** A close discarded only numbered results. An HTTP call without an idempotency key has a single-use key instead of a number.

**Fix.** `DELETE` scans all results, a page at a time, and discards those of single-use keys too. A session without a key is [freed entirely](closed-sessions-at-limit.md).

**Test.** `connectors/closed_http_session_keeps_outcomes`, also with `--session-key` and `--objects`.

**Cost.** Opening the session again waits for that scan.
