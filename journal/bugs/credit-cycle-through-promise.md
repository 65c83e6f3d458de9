# A credit cycle through a promise is not detected

Found by a model acting as tester. A component sent 20 MB to a promise that a later message in the same lane resolves. Half was sent after 46 s.

The queue of an unresolved promise reported no wait chain, so its sender did not get the [credit of a cycle](cycle-credit.md). It now reports the chains of all held lanes of the promise's callee, or else of its creator.

The cycle is still missed if that component is in another shard or, by reading, has passed the resolver on. The cost: a stream to the sender's own promise gets the credit of a cycle even if another lane will resolve it.

A second model examined the remote case, and wrote no fix. There the decider has no held lane: it is idle until a message that the sender has yet to send. No shard can tell that from a decider that waits for something else, so no chain can report it. What is left is to give the credit of a cycle to every lane that an unresolved promise holds and that has further events. A sender with a backlog could then queue 128 MiB for any slow promise, against the documented 14 MiB in 100 s.

Test: `known/credit_cycle_through_promise`, and the expected failure with `--remote`.
