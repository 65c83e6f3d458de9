# A polled timer overtakes a payment in a short outage

Found by a model acting as tester. A payment was confirmed before its deadline, during an outage of 1.5 s, and ran after the timeout.

There were two causes. A poll covered only the channels into the timer's shard, so it missed a result on its way to a follower in a third shard. An answer now lists the unacknowledged outcomes for third shards, and a further round asks those shards once the outcomes have arrived. Later rounds count only outcomes that a shard passes on. There are at most five rounds, or steady traffic would prolong every poll to 3 s. A channel that has stalled for over 3 s is left out.

And a peer that let a poll time out was not awaited until it answered another. Any frame now ends that state, and the peer is queried meanwhile.

The cost: two round trips instead of one while results cross shards, and up to five while followers do. If a link fails only towards the peer, each timer can be 3 s late, not only the first.

Two kernel tests of unreachable shards used timers of 0 ms, which do not poll. They now use 10 ms, and caught two mistakes in the first version of this change.

Tests: `timer_follows_a_result_that_a_short_outage_delays_between_followers`, `timer_follows_a_message_that_a_second_outage_delays`, `known/timeout_overtakes_polled_payment`, also with `--second-outage`.
