# A poll missed a result that reached its follower between two answers

Found by a model acting as tester. A result was confirmed before its deadline, and ran after the timeout. Overlapping outages had lasted 2.4 s in all.

The relay answered the [poll](poll-misses-payment.md), and then received and acknowledged the result. The payer answered later, with no unacknowledged outcome. So no further round asked the relay, whose link to the escrow had failed meanwhile.

**Open; no fix was tried.** Test: the expected failure `known/poll_misses_forwarded_result`.
