# A poll delays short timers and back-off

Found by a model acting as tester. While an unused shard was dead, one deadline of 100 ms delayed its component's timer of 5 ms by 3 s, and extended a back-off to 3 s. Before [polls](timeout-before-payment.md) they took at most 12 ms and 1 s.

`read_due_timers` stopped at the first timer that awaited a poll. It now skips such a timer once that is 100 ms late, and the end of the poll rewinds the cursor. Skipping it at once would reorder timers on a healthy cluster.

The cost: after a poll of over 100 ms, a short timer can run before a longer one that was due earlier.

Tests: `short_timer_passes_an_earlier_one_only_if_its_poll_is_slow`, `known/poll_delays_short_timer`, also with `--backoff`.
