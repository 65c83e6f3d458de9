# A long promise chain holds unrelated timers

- **Found by:** a model acting as a tester.
- **How it showed:** 2,000 messages to a chain of 20,000 promises held another component's timer of 100 ms for over 20 s.
- **Cause:** Each yield stays in its cascade and can reach any component, and nothing bounds the work of that cascade.
- **First fix:** The change that caused it was undone, so [the limit on chains](promise-chain-limit.md) applied again.
- **Open again:** That limit [dropped acknowledged messages](long-chain-drops-message.md), which is worse, and 0.5 removes it. Shortening a chain as a message follows it should bound the work; that was not tried.
- **Test:** `known/long_chain_delays_other_timers`, an expected failure.
