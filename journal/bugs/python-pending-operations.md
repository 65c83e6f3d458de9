# The `pending` of a Python timeout gave `None`

- **Found by:** a model acting as a tester.
- **How it showed:** After a timeout of `get_generation`, `import_name` or `open_session`, `pending` gave `None`. That of `release_references` succeeded and released nothing.
- **Cause:** It covered only the current request of the operation, and had no decoder.
- **Fix:** Each operation is a generator of requests, and its `Pending` resumes the generator.
- **Rejected:** resuming it on the driver's thread. An abandoned `open_session` would then continue its takeover, and fence the application's next attempt.
- **Test:** `test_pending_of_a_timeout_completes_every_step` and `async_clients/timeout_pending_returns_none`.
- **Cost:** None.
