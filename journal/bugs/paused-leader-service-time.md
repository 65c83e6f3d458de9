# A paused leader counts its outage as service time

- **Found by:** a model acting as a tester.
- **How it showed:** One node was down, and the leader was paused for longer than a timeout. When it resumed, the timeout ran before anyone could pay. With a killed leader the timer kept its remaining delay.
- **Cause:** The service time was all monotonic time since the takeover, and nobody could depose the paused leader.
- **Fix:** Each tick of the host gives the kernel a clock reading. A gap of over 0.5 s between two readings does not count, except for [the thread's CPU time](large-commits-stop-timers.md). That covers [the deadlines of sessions](stall-renews-sessions.md) too. A running leader without a majority still counts the time until it steps down.
- **Test:** `known/paused_leader_counts_outage`.
- **Cost:** Timers are late by each such stall.
