# The move of a tiny component stalled its shard for seconds

**Found by** a model acting as tester, on real processes.

**Symptom.** The component had one message near the head of an unresolved promise's queue, with 200,000 of its neighbours' behind it. Its estimated pause was 11 ms, and every call in the shard waited over 3 s.

**Cause.** The queue had to stay dense, so the export appended every other message again, in one step.

**Fix.** The queue can have gaps after its first message, as that of subscribers can. The export reads pages up to the component's last message, which is what the estimate counts, and deletes only its own.

**Test.** `move_leaves_the_messages_of_other_senders_in_their_places` bounds the writes, and checks both senders' order. It was not run against the old code.

**Cost.** A gap counts toward the queue's length, as its message did before the move. The index of the next message is checked at each forwarding.
