# A terminated sender's backlog held all other senders

Found by a model acting as tester. A hub monitored a contract, and forwarded its final messages to a suspended archive until it had no credit. Another component's call to the hub then waited until the archive was resumed.

A proof that [waits for final messages](queued-proof-order.md) joins the lane of held results, which every later message of a component follows. No message has to follow a monitor's proof.

The lane's row now records its last result from a component, and messages follow it only up to there, also under a new leader.

They still waited if a component's result that contains a proof joined the lane meanwhile, because that component's later messages [must follow it](held-result-order.md). That was [fixed later](result-with-proof-order.md).

Test: `known/final_messages_block_other_senders`.
