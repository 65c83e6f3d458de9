# A delayed open continues a closed session

- **Found by:** a model acting as a tester.
- **How it showed:** A copy of the `OpenSession` of a finished `call --session` arrived after `session close`. The session was open again under a new ID, so `session close --discard-keys` of the old ID failed.
- **Cause:** `reopen_session` does not tell a copy of an earlier open from a new one.
- **Fix:** None yet.
- **Test:** `replication/delayed_open_continues_closed_session`.
