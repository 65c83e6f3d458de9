# A held result is overtaken by its sender's proof

Found by a model acting as tester. An escrow watched an unrelated promise across a failed link. An agent answered it with a contract's proof, and exited later. The agent's proof, in another call's result, ran before the agent's answer. So did the agent's later messages. Both were in order before [results with proofs were held](relayed-proof.md).

Each held result is reviewed after its own delay of 5 ms to 1 s, so they were released in any order. A proof that is itself a result did not call `release_delayed_results`. It now does so when it arrives, before it is held. The cost: the earlier result then stops waiting for pending watches, as it does for a timer or a monitor.

**Open, and not tried:** a message still overtakes a held result. By reading, so can a proof in a join that backs off. If such a join released the others, two retry loops would end each other's back-off. The hold was not undone, because a relayed proof would then overtake every kind of result behind a pending watch, not only one that contains a proof.

Tests: `proof_in_a_result_follows_an_earlier_result_that_contains_a_proof`, `known/proof_overtakes_held_result`, and the expected failure with `--message`.
