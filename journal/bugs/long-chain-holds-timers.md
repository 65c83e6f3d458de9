# A long promise chain holds unrelated timers

- **Found by:** a model acting as a tester.
- **How it showed:** 2,000 messages to a chain of 20,000 promises held another component's timer of 100 ms for over 20 s.
- **Cause:** Each yield stays in its cascade and can reach any component, and nothing bounds the work of that cascade.
- **Fix:** The change that caused it is undone, so [the limit on chains](promise-chain-limit.md) applies again.
- **Test:** `known/long_chain_delays_other_timers`.
