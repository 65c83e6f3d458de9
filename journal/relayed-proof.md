# A relayed proof overtook a watched result

Found by a model acting as tester. An escrow watched a promise whose shard it could not reach. A notifier then passed it the contract's proof, as a call's result or in a message.

Only notifications without a result waited for pending watches. A result that contains a proof now waits too. It is still a result, so a timer or another proof for the same component ends the wait: both must follow it. The cost is that delay, and one row while it lasts.

**A proof in a message: open, and not tried.** Holding it would also hold its sender's later messages, and every timer that follows them.

Tests: `proof_in_a_result_follows_a_delayed_watch_but_precedes_a_timer`, `known/relayed_proof_overtakes_watch`, and the expected failure with `--message`.
