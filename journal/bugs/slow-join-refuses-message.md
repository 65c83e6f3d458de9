# A slow join dropped a saved message, and let a timeout pass a payment

**Found by** a model acting as tester, on real processes with no fault. The manual admitted both.

**Symptom.** An escrow joined a contract's price with an approval that took 12 s. A saved message with the contract's proof was refused after 10 s, and its sender's next one ran.
A client's call left no record. Separately, a receipt with that proof was confirmed in time, and its ordered timeout ran first.

**Cause.** Three rules meet: a proof follows the join, a sender's messages keep their order, and a timer follows what was sent in time. If only the timer or a later message completes the join, they
form a cycle. The kernel cannot see that, and took 10 s of waiting as evidence. For a notification it gave up the timer's rule at once.

**Fix.** The timeout is deleted. A message, or a notification with a fulfilled result, holds the ordered timers until the join is complete. `inspect` and `list --problems` name the join, `queue` shows the event,
and `resume --skip` makes it a dead letter. A monitor or a rejection still holds no timer: a timeout that runs first says no more than they do, and every call to a terminated component yields such a rejection.
Held lanes are now also divided by whether they have a result, so that a lane's head answers for all of it.

A waiting event has no trap number. It gets 10¹² plus the number of its future letter, so a repeated skip still reaches no second event.

**Tests.** `message_that_waits_for_a_join_is_delivered_before_timers_and_later_messages`, `result_behind_a_join_holds_timers_and_a_message_also_holds_its_senders_next_one` and the two tests of skipping in
`incomplete_joins.rs`. They replace three that asserted the refusal or the timer's precedence. The second failed with its rule disabled. The first was not run against the deleted timeout,
whose test asserted the opposite in the same scenario. `random_faults` skips the waiting events before its unchanged final checks. The oracle of `random_order` no longer exempts a result with a proof, and the simulator's model
no longer lets a message with a proof fail.

**Cost.** A component whose join only an ordered timer completes now stops its timers if somebody sends it that proof, until an operator skips the event. An unordered timer avoids that.

## Left open

`admitted/join_stops_ordered_timer` shows that cost, which the fix introduced. Any component that has the proof and a reference to the escrow can cause it.
