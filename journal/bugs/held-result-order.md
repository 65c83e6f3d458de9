# A held result is overtaken by its sender's proof

Found by a model acting as tester. An escrow watched an unrelated promise across a failed link. An agent answered it with a contract's proof, and exited later. The agent's proof, in another call's result, ran before the agent's answer. So did the agent's later messages. Both were in order before [results with proofs were held](relayed-proof.md).

Each held result waited outside the inbox, with its own review delay. The first fix released them all when another proof arrived, which ended their wait early and left messages unordered.

Held results now form a lane of the inbox. Later proofs, timers and messages of components follow it. The cost: a promise does not record who decided it, so the later messages of all components wait, until the watch's shard is reachable. Calls of clients do not, unless they contain a proof.

That lane was later [divided by decider](result-with-proof-order.md), which removed most of this cost.

Tests: `proof_in_a_result_follows_an_earlier_result_that_contains_a_proof`, `relayed_proof_follows_a_delayed_watch_and_precedes_later_events`, `known/proof_overtakes_held_result`, also with `--message`.
