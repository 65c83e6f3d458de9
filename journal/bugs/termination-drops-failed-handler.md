# Termination drops a failed handler that is queued

- **Found by:** a model acting as a tester, which suspected it from the code.
- **How it showed:** A timer trapped under `on_trap = suspend`, or its dead letter was redelivered to a suspended component. After `terminate` there was no dead letter.
- **Cause:** Termination discards all queued notifications, and could not tell which had failed.
- **Fix:** The table `failed_watchers` marks them, and the sweeper records a dead letter before it removes such a watcher. A redelivery that an earlier release queued has no mark.
- **Test:** `known/termination_drops_failed_handler`, also with `--held`.
- **Cost:** A table in format version 3, and a lookup in memory for each removed watcher.
