# A stored result counted twice

- **Found by:** a model acting as a tester.
- **How it showed:** A handler that stored a result of more than half the free quota trapped, although the state would have fitted.
- **Cause:** The check counted the stored copy and the outcome, which the same commit releases.
- **Fix:** The usage excludes the outcomes that only the delivered watcher holds.
- **Wrong guess:** Crediting them against growth, as a consumed message is. Nothing checks the quota when an outcome arrives, so a loop of calls could then grow without bound.
- **Test:** `result_that_its_handler_stores_counts_once`.
- **Cost:** One read for each watched promise, only in a delivery that would otherwise exceed the quota.
