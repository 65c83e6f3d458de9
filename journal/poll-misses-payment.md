# A polled timer overtakes a payment in a short outage

Found by a model acting as tester. A payment was confirmed before its deadline, during an outage of 1.5 s, and ran after the timeout.

There are two causes. A poll covers only the channels into the timer's shard, so it misses a result that is on its way to a follower in a third shard. And a peer that let a poll time out is not awaited until it answers another, even if its other frames have arrived since.

**Open; no fix was tried.** Test: the expected failure `known/timeout_overtakes_polled_payment`, also with `--second-outage`.
