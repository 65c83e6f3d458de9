# Bounded entries and packets

## Problem

130 calls followed one promise, which was then rejected with two causes of 1 MB. The kernel checked its budget every 128 copies, and the
host proposed whatever the kernel sealed. The entry had 270,397,365 bytes, and followers closed the connection at any packet above 256 MiB.

Restarts did not help. The [recovery rule](recovery-rule.md) elects only the longest log, which was the one with that entry.

Three assumptions had failed, and each is now removed separately:

| Assumption | Now |
|---|---|
| A batch fits in an entry. | A write set above 512 KiB spans entries. |
| A message fits in a packet. | A message above 1 MiB is fragmented. No size is refused. |
| A slice's time bounds its bytes. | Copies count toward the slice before they are encoded. |

## Spanning entries

Only the last option was built.

| Option | Verdict |
|---|---|
| Audit each producer, and assert a limit | One legal delivery has 32 MiB of atomic effects, and the next producer would be missed too. |
| Split between rows, and stage them in the state store | One row can have 2 MiB. Snapshots and backups would have to know the staged rows. |
| Split bytes; apply each part into a buffer | The stored applied index would differ from Raft's, and truncation, snapshots and restart would each need the right one. |
| Split bytes; apply nothing until the end is committed | Built. The applied index never rests in a run, so snapshots and restart did not change. |

The leader appends a run and its end in one step, so no membership lies between them. The end is an empty write set of the same term.
A new leader's first entry is also an empty write set, but of another term, so voiding a run needs no abort record.

Two rules changed. One is "campaign only once everything committed is applied". A follower that knows half a run as committed could never have met it.

Review found the other: a log is never truncated within a run. A follower that loses its state accepts no entry before a snapshot that covers its base, and a restarted
leader may learn the commit index from that base alone. Within a run, it could not apply that far, so with the third replica lost the group stopped for good.

A run is applied in one step, as the single entry was. A large commit therefore still holds its thread, but no longer its connection.

## Fragments

Spanning alone leaves the stored 270 MB entry. It cannot be split, because that would renumber the log. It cannot be dropped in general, because an
entry of 200 MB may be committed. Responses, frames, snapshot rows and module uploads can also exceed 1 MiB.

| Option | Verdict |
|---|---|
| Remove the packet limit | A peer is silent while a packet is in transit, and counts as down after 750 ms. A packet above the link's 32 MiB was also queued only if the queue was empty. |
| Followers pull an oversized entry in chunks | A second transfer protocol, only for old logs. |
| The host fragments any payload | Built. Each fragment has a header, so it counts as a heartbeat. A link admits the fragments of a payload together. |

A leader repeated its last append with every probe of a follower whose position it did not know, which here means reading and encoding 270 MB
several times a second. A probe of a follower that lags by more than a window is now empty.

An outdated packet between two fragments first discarded their payload. That left no gap in the sequence numbers, so nothing reported the loss. It is now skipped.

Fragments keep their order, so a vote still waited behind the bulk data on its connection, until [streams took turns](fan-in.md#bulk-data-on-a-link).

## Counting copies

The slices had a real clock, and still missed the copies: a copy of an outcome shares its bytes, and costs time only when the batch is sealed.
`Store::count_copy` now advances the slice's clock by 1 ns a byte, and counts toward the bytes that wait for replication. A settlement's turn ends
after 256 KiB, so turns of small values are as before.

Reading the other loops found a worse case that nobody had tried. A message to a promise that is already rejected was answered within the sender's commit,
outside any budget. One delivery can send 100,000 of them, each with its own copy of a 2 MB rejection. They now use the settlement queue.

## Results

A three-node cluster of release 0.1 was stopped with the input above, and stayed stopped across a restart. With this change it was ready 7 s after
its start, with no command. Its counter continued from the last acknowledged value, and `recount` found no mismatch. Each node's resident memory
peaked at 1.5 to 1.7 GB meanwhile, because that entry is still copied whole. This was one run of a development build on a busy machine.

Bounded batches do not make the copies cheap. In the audit's `shared-result`, on that machine, calls within the shard waited at most 0.5 s, but a call between the two
shards waited 40 s behind the copies in their channel (31 s in a second run, and 214 s with release 0.1, under a load that varied). Only sharing the value, or a channel that interleaves its senders, would end that. [Both now exist](shared-values.md).

## Details as of 0.4

A batch that a caller may wait for becomes a log entry as soon as fewer than two such entries are uncommitted. Background work is collected for up to 3 ms.

A spawn tree's work pauses while 512 KiB of its writes await their commit. So it writes at most that much in one round trip to a majority,
and another owner's commit waits for little more. After a single delivery that exceeds this, the tree pauses for 3 ms more if another has written meanwhile.
