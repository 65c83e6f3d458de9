# A long chain of promises fails a message

- **Found by:** a model acting as a tester.
- **How it showed:** A message through 66 promises, each fulfilled with the next, was rejected with an error that names `max_length=64`.
- **Cause:** The count that ends a message in a cycle also ends it in a chain. The manual omitted the limit.
- **Fix:** None; the limit is now stated. A first argument held that telling a chain from a cycle needs every visited promise. Another model pointed out that Brent's method needs one saved ID beside the count. That changes the encoding of every stored message, and has not been tried. By reading, it is also not enough: the count bounds the recursion and the work of forwarding one message, and a message that yielded within a chain would lose its position among those of its sender.
- **Test:** `connectors/promise_chain_limit`, which is expected to fail.
- **Cost:** None.
