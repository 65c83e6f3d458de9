# A delayed open continues a closed session

- **Found by:** a model acting as a tester.
- **How it showed:** A copy of the `OpenSession` of a finished `call --session` arrived after `session close`. The session was open again under a new ID, so `session close --discard-keys` of the old ID failed.
- **Cause:** `reopen_session` does not tell a copy of an earlier open from a new one.
- **Fix:** A session stores the process IDs of its last 64 opens. After an operator's close, an open that repeats one is refused. The libraries choose a new ID for each open.
  A client's own close does not count, so that a raw client with a constant ID can still close and open its session.
- **Tests:** `delayed_open_does_not_continue_a_session_that_an_operator_has_closed` and `replication/delayed_open_continues_closed_session`, which assumes that the copy arrives within 0.7 s and so runs only when selected.
- **Cost:** One row for each session, in a new table of format version 3.
- **What remains:** An open without a process ID, as over HTTP, equals a new one, so it continues the session. If the close has freed the session, a copy creates an empty one, which expires.
  `connectors/delayed_http_open_continues_session` shows it with a paused node, and is expected to fail. A process ID that the node chooses would not help, because the caller's repeat gets another.

**Fixed for HTTP in 0.4.** The node passes on the time of the request, and the shard compares it with that of the close. gRPC opens without a process ID are refused.
