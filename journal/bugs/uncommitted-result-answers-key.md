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

## Left open

`recovery/uncommitted_message_becomes_letter` redelivers such a letter. The payee gets 100, and the intact payer keeps its 100. The letter's cause does not tell it from a committed message.
The script's message is in the queue of a suspended payee. One in an outbox left no letter, probably because the successor's move had used its segment's sequence number.
