# A poll delays short timers and back-off

Found by a model acting as tester. While an unused shard was dead, one deadline of 100 ms delayed its component's timer of 5 ms by 3 s, and extended a back-off to 3 s. Before [polls](timeout-before-payment.md) they took at most 12 ms and 1 s.

`read_due_timers` stops at the first timer that awaits a poll. The component's later rows wait behind it, although they need no poll.

**Open; no fix was tried.** Skipping the waiting row would let a short timer overtake one that was due earlier, also on a healthy cluster. Back-off needs no such order, but would need a second cursor for each component. Polls were not undone, because a timeout that overtakes a payment is worse than 3 s of lateness.

Test: the expected failure `known/poll_delays_short_timer`, also with `--backoff`.
