# A leader change ends a timer's wait for a backlog

**Found by** a model acting as tester, on real processes.

**Symptom.** A payment was committed behind a burst of 27 MB, over links with a delay of 20 ms, before the escrow's timer was set. The timer waited for it. After 4 s the escrow's leader got
SIGTERM or SIGKILL, and the timeout ran about 13 s before the payment. That happened after 4 of 8 single leader changes, and never without one.

**Cause.** `get_polled_end_us` treats every timer that is 3 s overdue as polled, whether or not this leader has polled. Backlog reports are volatile. So the new leader fires the timer,
unless the payer's next report happens to arrive before it reads its timers.

**Fix.** A shard stores the service time at which the latest report would count as stalled. Until then a new leader counts no timer as polled by its age alone. Its poll makes the peers repeat their reports.

**Cost.** One small write every 0.5 s while reports arrive and a timer waits. After a leader change in that time, an overdue timer waits for a poll of up to 3 s.

**Option not taken.** Starting the 3 s at each takeover needs no row, but short leaderships and one unreachable shard would then starve every timer.

**Tests.** `overdue_timer_waits_for_its_backlog_under_a_new_leader` and `known/failover_ends_backlog_wait`, also with `--kill`.
`new_leader_stops_waiting_for_the_backlog_of_an_unreachable_shard` checks the bound.
