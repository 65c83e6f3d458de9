# A replacement listed a sender's later messages first

**Found by** a model acting as tester, on real processes.

**Symptom.** A payer with a backlog for another shard was lost. `--redeliver-all` delivered its messages 23 to 39 before 0 to 22.

**Cause.** The stale replica's queues were read in the order in which a message passes them, which is newest first.

**Fix.** They are read in the opposite order: outbox, flow queues, messages that are held for a move, and the queues of promises.

**Test.** `letters_of_a_sender_with_a_backlog_are_in_the_order_of_its_messages` failed without the fix, and replaces the script, which held.
The tester found that it checked only the first letter's cause. Like the script, it now redelivers all letters, and compares the order of their deliveries.

**Cost.** None. Letters that 0.4 has made keep their order.
