# A leader change ends a timer's wait for a backlog

**Found by** a model acting as tester, on real processes.

**Symptom.** A payment was committed behind a burst of 27 MB, over links with a delay of 20 ms, before the escrow's timer was set. The timer waited for it. After 4 s the escrow's leader got
SIGTERM or SIGKILL, and the timeout ran about 13 s before the payment. That happened after 4 of 8 single leader changes, and never without one.

**Cause.** `get_polled_end_us` treats every timer that is 3 s overdue as polled, whether or not this leader has polled. Backlog reports are volatile. So the new leader fires the timer,
unless the payer's next report happens to arrive before it reads its timers.

**Open.** No fix was attempted. The 3 s could begin no earlier than the takeover.

**Test.** `known/failover_ends_backlog_wait`, also with `--kill`. Both are expected failures.
