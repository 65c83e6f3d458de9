# Closed HTTP sessions filled a client's session limit

**Found by** a model acting as tester, on real processes.

**Symptom.** A client opened a session, made one keyed call and closed it. After 65,536 of these within the idle timeout, or 18 a second by default, opening a session and a first sessionless call got 400.

**Cause.** Since `7d92ece3`, `DELETE` [kept the keys](keys-of-ended-http-sessions.md) of every session, and a session counts until its keys expire.

**Fix.** That part of the commit is undone: `DELETE` frees a session that has no key of its own, as in release 0.2. Not counting ended sessions was not tried. Their outcomes would still fill the quota of a client that closes sessions to free it.

**Test.** `connectors/closed_http_sessions_reach_limit`. It makes 264,000 requests, so it runs only when selected.

**Cost.** After its own `DELETE`, a caller cannot fetch such a session's keys. `connectors/ended_http_session_refuses_key` is expected to fail.

**Why that stays.** A client may close any number of sessions within one retention, and its storage is bounded. So the shard must refuse new sessions, which was this bug, or delete keys.
Deleting them only at the limit would make the refusal depend on the load, without removing it. The closed ID admits nothing, so no call runs twice, and the refusal says that the outcome is unknown.

A second model checked that argument, and agrees. Charging ended sessions only in bytes would remove the limit of 65,536. But release 0.2 let a program free its quota with `DELETE`, and
one that closes sessions with 5 MB of keyed results a second would fill the smallest default quota within the default retention.

**In 0.4** the target [refuses a repeat](../design/keys-at-their-target.md) in a new session. `connectors/ended_http_session_refuses_key` asserts that, and the manual lists the freed results as a limit.
