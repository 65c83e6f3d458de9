# The keys of an HTTP session were unreachable after a rotation

Found by a model acting as tester, on real processes.

**Symptom.** A token was rotated while a keyed payment in an HTTP session was unanswered. Its repeat got `unknown_session`, and ran a second time in a new session.
`POST /v1/sessions` also ignored its `Idempotency-Key`, and the command line and the libraries accepted an empty key, which an unset variable yields.

**Cause.** An ended session keeps its keys for whoever opens it by its session key, and the gateway chose that key at random.

**Fix.** For the same client, the old ID answers an HTTP repeat or fetch of a stored key, and admits nothing. An `Idempotency-Key` on `POST /v1/sessions`
becomes the session's key, so a repeat returns or continues the session. The clients refuse an empty idempotency key.

A later tester, also a model, found two gaps. `DELETE` still deleted the keys of a session without a session key, and a session's second ID was forgotten when it got a third.
A session now keeps its last 256 ended IDs. The first gap is open: its fix was [undone](closed-sessions-at-limit.md).

**Cost.** A closed session that has a key counts toward its client's limit until its keys expire. Sessions that have a key and no `component` are all in shard 1.

**Tests.** `connectors/ended_http_session_refuses_key --rotate-twice`, `ended_http_session_answers_only_its_stored_keys`, `key_of_an_http_session_opens_it_once_and_continues_it`, `test_missing_idempotency_key_is_refused`.
