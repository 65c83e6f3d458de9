# A slow clock put an effect into a cut without its cause

**Found by** a model acting as tester, with `operations/slow_clock_breaks_cut`. One leader's monotonic clock was 1% slow, or stopped for 30 ms every 3 s, and the backup's link had
2 to 60 ms of jitter. A quarter of the cuts held deposits without the withdrawals that had been acknowledged before them. `recount` and `restore` accepted them.

**Cause.** Each leader captured within a window on its own clock. The check afterwards accepted any reading that overlapped the earlier samples, so a slow round trip hid an error of
its own size. The absence of a contradiction was taken for a proof. Without jitter the check worked, but then failed every attempt, and the backup stalled.

**Fix.** [Cuts without clocks](../design/cuts-without-clocks.md), which also gives the cost and the rejected options. The first plan was a stricter check of the clocks; it would have kept an assumption about them.

**Tests.** The script, which failed before the fix, also requires that cuts are taken. `cut_fails_if_a_client_can_carry_a_cause_to_a_shard_that_captures_late` and
`resume_does_not_confirm_the_later_capture_of_a_delayed_hold` cover the leader's part; they use the new steps, so they cannot run without the fix.
The simulator delays each `Hold` and `Resume` by up to 300 ms while a client carries causes between shards. The leader's tests of windows were rewritten for the new steps.
