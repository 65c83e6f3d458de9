# A call that never ran got a result and an event after a replacement

**Symptom.** A model acting as tester found it on real processes, first in 2 of 34 random recoveries. A cut-off leader ran a keyed deposit that could not commit, and its successor moved the account away. The shard was then replaced from the former leader's log.
The repeated deposit got 200, and the stream yielded it, but the intact account had never run it.

**Cause.** Forcing commits the survivor's whole log. That is harmless if the shard serves, because its components then have those effects too. A replacement keeps only the results and the events.

**Fix.** A batch with a keyed result or an event also writes one row: hashes of the results, and the end of the partition before the events, of all batches that the leader has not seen applied. Once all are applied, the row is deleted lazily.
A replacement makes those outcomes unknown, and extends its gap over those events.

| Option; only the last was built | Verdict |
|---|---|
| Record the commit index at the forcing | Rows do not know their index. A restarted survivor also knows only an old one, so confirmed events would be dropped. |
| Compare the service times of chunks and alarms | Two batches can have one time, and a session's retention can change. |
| Compare the names of the results' alarms | We assumed that they rise within a shard. They rise only for each holder. |
| Omit them only if a peer has seen a later epoch | The successor may have been seen only through another lost shard. |
| List them in a row | Built. It needs nothing from replication, and kernel tests can check it. |

The messages in a stale replica can come from such a batch too. They become dead letters, which only an operator redelivers, and the manual now says that they may never have committed.

**Tests.** `replacement_keeps_committed_outcomes_and_makes_those_of_a_deposed_leader_unknown` and `replacement_omits_the_events_that_are_not_known_to_have_committed`. Both fail without the fix.

**Cost.** One small write in each such batch, so events take four writes instead of three, with about 5 bytes for each result. If no batch follows within 50 ms, the deletion takes a commit that nothing waits for.
A replacement can omit the last few batches of a lagging replica although they had committed.

## A letter for a message that never committed

A model acting as tester redelivered such a letter. The payee got 100, and the intact payer kept its 100.

We first looked for a way to mark the messages of unconfirmed batches. None is needed. A sender that is intact although the stale replica hosts it has moved away, and a move waits until
each message of the component is in its target's inbox. So the message has arrived or never committed, and a redelivery is wrong in both cases: a lagging replica's letter paid twice.
The same holds for the inbox and the dead letters of a component that has moved away, since they moved with it.

**Fix.** Those messages get no letter, unless their target was lost. The sender must have a row in the stale replica, because a redelivery is sent from the letter's shard under its requester's name.

**Test.** `stale_message_gets_no_letter_if_its_sender_and_its_target_have_moved_to_survivors` failed without the fix, and replaces the script, which held.
The tester found that it has only committed messages. `message_that_a_deposed_leader_never_committed_gets_no_letter` has the script's case, and was not run without the fix.

A letter from a lost sender can still be of a delivery that never committed. No intact state contradicts it, and its cause says that its delivery is unknown.

**An open lead,** from the same tester, and not reproduced. A survivor's message that the lost shard had not acknowledged always gets a letter. It may have reached its target's inbox and moved on with that component,
so that a redelivery repeats it. Omitting such letters is no fix: a message that arrived after the move, or never, looks the same to the replacement, and would be lost. The letter's cause says that its delivery is unknown.
