# Each cancelled await kept memory

- **Found by:** a model acting as a tester.
- **How it showed:** Polling a `Pending` with `asyncio.wait_for` kept 690 bytes for each timeout.
- **Cause:** Each await added a callback to a `concurrent.futures.Future`, which cannot remove one.
- **Fix:** A `Pending` wraps that future once, and each await shields the wrapper.
- **Test:** `connectors/cancelled_await_leaks`.
- **Cost:** None.
