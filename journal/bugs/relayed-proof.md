# A relayed proof overtook a watched result

Found by a model acting as tester. An escrow watched a promise whose shard it could not reach. A notifier then passed it the contract's proof, as a call's result or in a message.

Only notifications without a result waited for pending watches. The first fix held a result that contains a proof outside the inbox. It missed messages, had to release the result for a timer, and [let later messages overtake it](held-result-order.md).

A message or result with a proof now joins the inbox on arrival, and waits at the head of its lane. So the inbox's own rules hold what must follow it. Such results have their own lane, because the results that they wait for must be able to pass them. A monitor's proof still waits outside the inbox, since nothing has to follow it. An upgrade whose arguments would have to wait is refused.

The cost: while the shard of an earlier watch is unreachable, the sender's later messages and the receiver's later timers wait too, without a time limit. Sequential HTTP requests count as one sender. Format version 3 has one more kind of lane.

Tests: `relayed_proof_follows_a_delayed_watch_and_precedes_later_events`, `known/relayed_proof_overtakes_watch`, also with `--message`. `proof_in_a_result_follows_a_delayed_watch_and_precedes_a_timer` used to expect the proof before the result if a timer was due.
