# A long chain of promises fails a message

- **Found by:** a model acting as a tester.
- **How it showed:** A message through 66 promises, each fulfilled with the next, was rejected with an error that names `max_length=64`.
- **Cause:** The count that ends a message in a cycle also ends it in a chain. The manual omitted the limit.
- **Fix:** None; the limit is now stated. A first argument held that telling a chain from a cycle needs every visited promise. Another model pointed out that Brent's method needs one saved ID beside the count. The count also bounds the recursion and the work of forwarding one message.
- **Failed attempt:** A side table held the state of Brent's method, and a message yielded every 64 promises, at the front of its sender's backlog. A tester found that [a failover reordered such messages](long-chain-failover-order.md), and that they [held every timer of the shard](long-chain-holds-timers.md). Both are worse than a rejection, so it was undone. Another attempt must store the position in the backlog, and let unrelated timers pass.
- **A design without yields, not built:** Stored disjoint sets of promises, united by rank at each fulfilment, would give a chain's end in logarithmic time and show a cycle at once. Their nodes would need counts of their own, existing chains a conversion, and a message that skips a promise would still have to follow its sender's messages there.
- **Test:** `connectors/promise_chain_limit` checks both sides of the limit.
- **Cost:** None.
