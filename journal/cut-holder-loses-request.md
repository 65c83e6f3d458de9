# A backup's read got no answer when the capture's node died

- **Found by:** a model, when a change to the send window shifted a simulated test's timing.
- **How it showed:** A read of a captured chunk was never answered.
- **Cause:** Its node forwarded it just before learning that the capture's holder was down. Such requests use no route, so no route reset made the client resend before its own timeout.
- **Fix:** The node remembers the holders that it has forwarded to, and resets those shards' routes when a holder is down, restarts or loses packets.
- **Test:** `resumed_cut_outlasts_the_leadership_and_the_replica_but_not_the_process`, which now also reads at the moment of the crash.
- **Cost:** None.
