# A proof that waits for a join stops its receiver's deadlines

- **Found by:** a model that reviewed replaced tests. `incomplete_join_stops_timers --own-timer` passed only after its module had changed to an unordered timer.
- **How it showed:** An escrow joined a contract's result with a call to a bank that never answered, and set a deadline of 4 s. A hub sent it the contract's proof. On one
  healthy node the deadline had not run after 30 s. Release 0.3 ran it. A join whose member the escrow's own `set_timer` resolves hangs in the same way.
- **Cause:** Two rules have no time limit and form a cycle: a proof follows the incomplete joins that have its component's result, and an ordered timer follows every
  earlier message. A proof from a monitor holds no timer.
  The message also held its sender's later messages for ever, so one hub's lane to that escrow was dead.

Three orders meet: the proof follows the join, a sender's messages keep their order, and the timer follows those messages. If the join never completes, they cannot all
hold while every message is delivered.

| Option; only the last was built | What it gives up |
|---|---|
| The timer passes the lane, as it passes a notification | A timeout beats the sender's later payments, which also stay blocked for ever. |
| The message leaves its lane for a held one | The order of one sender's messages, silently. |
| The proof passes the join after a timeout, as in 0.3 | The escrow refunds a paid trade. |
| The join runs early, with a rejection for each pending member | A promise appears to settle in two ways, and a monitor appears to fail. |
| The message is refused | Its delivery. A caller learns that it had no effect, and a one-way message is a dead letter. |

An upgrade with a premature proof was already refused, so the rule is now the same for both. The timeout is the 10 s of 0.3, so whatever ran in order there still does.
It counts from the end of the message's flush: counted from the join's result, an outage would use it up, and counted from the head of the lane, 50 such messages
would take 500 s. A message that holds nothing keeps waiting, because refusing it would gain nothing.

The kernel's random test and the simulator had exempted a component that waits for a join. They now require all of its timers and all messages without a proof.

- **Tests:** `causal_order::incomplete_joins` in the kernel, and `known/proof_stops_timer_of_join`.
