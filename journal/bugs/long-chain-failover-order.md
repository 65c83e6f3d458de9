# A failover reorders messages in a long promise chain

- **Found by:** a model acting as a tester.
- **How it showed:** Three messages to a long chain and a direct one arrived as 1, 2, 3, 0 after the leader was killed. A chain of 300 promises suffices.
- **Cause:** `continue_forwarding` moves a yielded message to the front of a volatile backlog. A new leader rebuilds it in the order of settlement, where that message is last.
- **Fix:** The change that caused it is undone, so [the limit on chains](promise-chain-limit.md) applies again. The test first required every message to arrive. It now accepts a dead letter too, since `connectors/promise_chain_limit` shows that defect.
- **Test:** `known/failover_reorders_long_chain`.
