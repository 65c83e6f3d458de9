# A credit cycle through a promise is not detected

Found by a model acting as tester. A component sent 20 MB to a promise that a later message in the same lane resolves. Half was sent after 46 s.

The queue of an unresolved promise reported no wait chain, so its sender did not get the [credit of a cycle](cycle-credit.md). It now reports the chains of all held lanes of the promise's callee, or else of its creator.

The cycle is still missed if that component is in another shard or, by reading, has passed the resolver on. The cost: a stream to the sender's own promise gets the credit of a cycle even if another lane will resolve it.

Test: `known/credit_cycle_through_promise`, and the expected failure with `--remote`.
