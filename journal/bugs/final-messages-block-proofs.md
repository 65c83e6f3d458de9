# A terminated sender's backlog holds unrelated proofs and senders

Found by a model acting as tester, without a fault. A hub monitored a contract, and forwarded its final messages to a suspended archive until it had no credit. A second contract's proof then waited until the archive was resumed. When that proof came as a call's result, another component's call to the hub waited too.

The first proof [waits for the final messages](final-messages-block-senders.md) at the head of the lane of held results. `queue_notification` appends every later proof to that lane, and all components' messages follow a result in it.

**Fix.** Held notifications now have [a lane for each set of deciders and proofs](result-with-proof-order.md). Nothing follows a monitor's proof, and only the decider's proof and messages follow a result.

Tests: `proof_does_not_wait_for_the_final_messages_of_another_component`, `held_result_holds_the_messages_of_its_decider_but_not_of_other_senders`, `known/final_messages_block_other_proofs`, also with `--result`.
