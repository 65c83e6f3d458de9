# A proof that waits for a join stops its receiver's deadlines

- **Found by:** a model that reviewed replaced tests. `incomplete_join_stops_timers --own-timer` passed only after its module had changed to an unordered timer.
- **How it showed:** An escrow joined a contract's result with a call to a bank that never answered, and set a deadline of 4 s. A hub sent it the contract's proof. On one
  healthy node the deadline had not run after 30 s. Release 0.3 ran it. A join whose member the escrow's own `set_timer` resolves hangs in the same way.
- **Cause:** Two rules have no time limit and form a cycle: a proof follows the incomplete joins that have its component's result, and an ordered timer follows every
  earlier message. A proof from a monitor holds no timer.
- **Open; no fix was tried.** A timer that passes the message would also pass the sender's later messages, which can be payments. The message could instead stop waiting
  for the join once a timer is due behind it, which weakens the order of proofs.
- **Test:** `known/proof_stops_timer_of_join`.
