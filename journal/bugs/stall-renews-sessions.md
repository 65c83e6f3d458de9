# A stall renews every session

- **Found by:** a model acting as a tester.
- **How it showed:** A session with an idle timeout of 5 s was open after 25 s of service, with a pause of 0.6 s every 4 s.
- **Cause:** `record_reading` moves `takeover_time`, from which `get_idle_time` counts.
- **Fix:** Idle time is measured in service time, so a stall neither adds to it nor resets it.
- **Test:** `known/short_pauses_renew_sessions`.
