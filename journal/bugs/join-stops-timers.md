# An incomplete join stops its component's timers

**Found by** a model acting as tester, on real processes.

**Symptom.** An escrow had a join with a relayed result. A relayed call to an unrelated, terminated contract was rejected, and a timer of 100 ms then took 9.5 s.
A join of a contract's result with the escrow's own timer of 2 s took 10 s once a hub had sent that contract's proof, and the proof still ran first.

**Cause.** Such a proof [waits for the join](proof-before-join.md) in its lane, and `find_lane_before_timer` keeps each later timer behind that lane.

**Fix.** A join [no longer holds unrelated proofs](serialized-held-proofs.md).

**What remains.** With `--own-timer` the three orders form a cycle: the timer follows the earlier message, whose proof follows the join, which needs the timer. In 0.3 a timeout broke it. [Now](proof-stops-timer-of-join.md) the message is refused after that timeout.
Letting a due timer end the wait was rejected, not built: any periodic timer would then release a proof early. Letting it pass the proof would let a timeout beat that sender's later payment.

**Test.** `known/incomplete_join_stops_timers`, also with `--own-timer`.
