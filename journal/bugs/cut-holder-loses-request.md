# A backup's read got no answer when the capture's node died

- **Found by:** a model, when a change to the send window shifted a simulated test's timing.
- **How it showed:** A read of a captured chunk was never answered.
- **Cause:** Its node forwarded it just before learning that the capture's holder was down. Such requests use no route, so no route reset made the client resend before its own timeout.
- **Fix:** The node remembers the holders that it has forwarded to, and resets those shards' routes when a holder is down, restarts or loses packets.
- **Test:** `read_that_was_forwarded_to_a_holder_is_answered_after_its_crash`. The first test [passed without the fix](changed-tests-review.md).
- **Cost:** None.
