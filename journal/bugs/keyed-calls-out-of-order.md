# Keyed calls left their sender's order

**Found by** a model acting as tester, on real processes. The manual admitted it.

**Symptom.** One thread made calls through one default session. After a failover a keyed call ran dozens of calls early. If the name had once been in another shard,
later calls passed keyed ones with no fault. A keyed call also ran after an unread refusal, and a call ran after a refused keyed one.

**Cause.** Order came only from sequence numbers. A keyed command had none, so the kernel admitted it while earlier calls awaited their resend, and no later call could name it.
The node checks a key in other shards concurrently with later requests.

| Option | Verdict |
|---|---|
| A sequence number for each keyed command | Only a session's owner has numbers, and processes that make only keyed calls share a session. A node's refusal would also leave a hole. |
| A durable sequence for each process | A row for each process, with its own expiry. |
| Send a keyed call only between two acknowledgements | Needs no protocol, but limits a session to one call for each commit and target. |
| Name the predecessor's key, and test for its stored result | Wrong. If A is new and lost, and B is a repeat with a stored result, C passes A. |
| **Name the predecessor's trace ID, which the leader remembers in memory** | Built. |

**Fix.** A keyed message names the numbered command ahead of it, and the next command names its trace for as long as it is unacknowledged. The leader remembers the last 8,192 to 16,384 traces
that it has admitted in order. Forgetting one is safe: the successor gets `OutOfSequence`, and the client resends from its oldest unacknowledged command, which names none.

A refused keyed message is never remembered, so its successors wait until the client has seen the refusal. It resends them with `follows_refusal`, and the kernel stores their refusal,
so that a delayed attempt cannot run. Where one name cannot express the order, the client waits for acknowledgements: around a message with a key check, and around a message to a promise.
In a session that sheds load, the successor of a shed keyed call is shed too, because a resend would make it impossible to withdraw. HTTP's concurrent requests remain independent.

**Tests.** `keyed_calls_keep_their_order_and_their_chain_although_attempts_are_lost_or_late` and `keyed_and_numbered_calls_to_a_component_and_to_a_promise_of_it_keep_one_order` run the Rust client against
kernels. Both failed with the kernel's check disabled. `keyed_calls_to_one_target_do_not_wait_for_each_others_acknowledgements` guards the throughput. For Python:
`test_dispatcher.py`, `admitted/keyed_call_runs_after_gap` and `admitted/keyed_call_falls_behind_after_deploy`, which failed on 0.4.

**Cost.** Two fields in the protocol, and about 1 MiB for each leader. A session whose name has been in another shard, or that sends keyed calls to a promise, makes one of them at a time.
A session with manual cleanup waits for an acknowledgement wherever a numbered command follows a keyed one. Clients of 0.4 keep their behaviour.

**Regression,** found by reading. A keyed call that followed a refusal got a definite `PredecessorRefused`, although only its target's shard could tell whether the key had run in another session.
If the target is in another shard, the stored refusal is now answered with `UncheckedKey`, whose outcome is unknown. Reading it starts a new chain, as before.
The test is `keyed_repeat_behind_a_refusal_does_not_deny_that_its_key_has_run`, which was not run without the fix. The random test of chains now accepts that error, for keyed calls to another shard only.
