# A long chain of promises fails a message

- **Found by:** a model acting as a tester.
- **How it showed:** A message through 66 promises, each fulfilled with the next, was rejected with an error that names `max_length=64`.
- **Cause:** The count that ends a message in a cycle also ends it in a chain. The manual omitted the limit.
- **Wrong guesses:** That telling a chain from a cycle needs every visited promise, and then that Brent's method changes the encoding of every stored message. A message follows promises within one shard, so a side table suffices.
- **Fix:** From its 64th promise on, a message has the state of Brent's method in `chain_cursors`. The count also bounded the stack and the work of a step, so the message now yields every 64 promises. It waits at the front of its sender's backlog and in the same cascade, so later messages and timers stay behind it.
- **Tests:** `connectors/promise_chain_limit`, `calls_follow_a_long_chain_in_order_and_fail_only_in_a_cycle`.
- **Cost:** A table in format version 3. A sender's later messages wait while one follows a long chain.
