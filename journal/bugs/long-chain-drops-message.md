# A message through 66 promises became a dead letter

**Found by** a model acting as tester, on real processes. The manual admitted it, as [a limit](promise-chain-limit.md).

**Cause.** A count of 64 forwards stood in for the detection of cycles. It also bounded the recursion, and the work of one step.

**Fix.** From its 65th promise on, a message remembers one that it has passed, by Brent's algorithm. Walking the chain in the shard would not do: a proxy is freed behind the message, so the shard may never
hold a whole cycle. A message at the start of 64 or more fulfilled promises advances by 64 in each step, and keeps its index in its queue. Moving it to a new queue was rejected, because its sender's later messages would pass it.

**Tests.** `calls_follow_a_chain_in_order_and_fail_only_in_a_cycle`, now with 150 promises and also a cycle of exactly 64, and `direct_message_follows_those_that_take_several_steps_along_a_chain`, which failed with the limit.

**Cost.** 8 bytes for each message in memory, and an appended variant of its encoding. A decider that extends a chain faster than a message follows it delays the proof of a terminated sender for as long as it does so.
