# A credit cycle through a promise was not detected

Found by a model acting as tester. A component sent 20 MB to a promise that a later message in the same lane resolves. Half was sent after 46 s.

The queue of an unresolved promise reported no wait chain, so its sender did not get the [credit of a cycle](cycle-credit.md). A first fix made it report the chains of all held lanes of the promise's callee, or else of its creator.

The cycle was still missed if that component was in another shard or, by reading, had passed the resolver on.

There the decider has no held lane: it is idle until a message that the sender has yet to send. No shard can tell that from a decider that waits for something else, so no chain can report it.

**Fix.** An unresolved promise reports that it waits for every lane, and the search for its decider's lanes is deleted. Limiting this to lanes with further events was rejected: a stream that a component sends through itself has one event at a time, and the same cycle.

**Cost.** A sender, and each that waits for it, can queue up to 128 MiB for a slow promise, at 2 MiB a second, instead of 14 MiB in 100 s. That is under 1% of the default quota.

Tests: `stream_to_an_unresolved_promise_has_the_credit_of_a_cycle_until_that_resolves`, and `known/credit_cycle_through_promise`, also with `--remote`.
