# A discard overtook a queued fetch

- **Found by:** a model that restored a [loosened test](loosened-tests.md#restored-later). It was shown in the kernel's tests, not on real processes.
- **How it showed:** A session sent 4,000 calls, a fetch of one of them, and later a discard of that result. The fetch got `NoStoredResult`.
- **Cause:** A fetch without a predecessor waits behind its session's commands if its own has not run. Once that had run, the discard counted as independent of the queue. The libraries' fetches name a predecessor, and do not wait.
- **Fix:** A discard takes its turn behind the session's held requests while those include a fetch.
- **Test:** `discard_does_not_overtake_a_queued_fetch`, which failed before the fix.
- **Cost:** Such a discard's results are stored for longer.
