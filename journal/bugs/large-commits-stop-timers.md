# Large commits stop the service clock

- **Found by:** a model acting as a tester.
- **How it showed:** A timer of 3 s took 15 s beside deliveries that each held the thread for 0.7 s.
- **Cause:** `record_reading` discards every gap of over 0.5 s, even if the leader was working.
- **Fix:** The CPU time that the thread used during such a gap counts. A paused process uses none. Time for which the thread was blocked or descheduled within the gap still does not count, so timers are late by that.
- **Test:** `known/large_commits_stop_timers`.
