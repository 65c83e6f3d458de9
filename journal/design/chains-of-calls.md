# No call runs after an unread refusal

## Problem

Default sessions were both ordered and load-shedding. A pipelined call could be refused while later ones ran: for any overload in Rust, and for all but one cause in Python,
which had [a protocol field of its own](../bugs/gaps-after-a-refusal.md) for that one. Turning shedding off still left a gap when the quota refused a call.

## Decision

Shedding is now an option. By default overload only delays a call, through the path that such sessions already had. The HTTP gateway and the benchmark's open-loop generators shed.

The remaining refusals are final. The client numbers its messages to one target as a *chain*, named by its first sequence number, and starts a new one when the program has read a refusal.
The shard stores one row for a target's refused chain, and refuses the rest of it from that row.

| Option | Result |
|---|---|
| Refuse a command whose `predecessor` has a stored refusal | The first plan. Clients discard a result once it is answered, so a delayed successor would find nothing and run. Far above the quota a refusal is not stored at all. |
| Leave the refused number unconsumed, and let the client withdraw its successors | A delayed attempt of the refused call can be admitted before its placeholder, so the refusal would not be final. |
| One row for each session and target | Chosen. It needs no result, so the refusals behind it store nothing, and it answers their resends. |

Reading any error of the chain ends it, not only the first. Otherwise a dropped `Pending` would block its target for ever. One error is enough, because every later call that was made before it has failed too.

In Rust an encoding error also arrives through a `Pending`, and the shard never sees that call. The client refuses the calls behind it. That state is separate from the shard's chain: reading such an error must not
end a chain whose earlier calls can still be refused.

## Cost

- One cached read for each pipelined message, one row for each refused target until the session ends, and one scan when it does.
- A call to a full queue or a full disk waits, where it used to fail at once. A default session's memory grows with the calls that the program leaves unanswered. A limit was considered, and would have refused batches that
  work today with shedding off.
- Tasks that share a session see each other's refusals.
- At first a refusal for a released name stored no row, since a client above its quota could store a million. [Those rows are now charged](../bugs/released-target-leaves-gap.md).
