# A poll missed a result that reached its follower between two answers

Found by a model acting as tester. A result was confirmed before its deadline, and ran after the timeout. Overlapping outages had lasted 2.4 s in all.

The relay answered the [poll](poll-misses-payment.md), and then received and acknowledged the result. The payer answered later, with no unacknowledged outcome. So no further round asked the relay, whose link to the escrow had failed meanwhile.

An answer now also lists the outcomes that were acknowledged in the last 3 s, the longest duration of a poll. A new leader counts all inherited ones as just acknowledged.

The cost: polls take the second round trip for 3 s after a result crosses shards or a leader changes.

Tests: `timer_follows_a_result_that_reaches_its_follower_between_two_answers`, `known/poll_misses_forwarded_result`.
