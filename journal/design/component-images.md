# Moving a component's rows

[Moves](moves.md) has the protocol that stops a component and holds its messages. This entry is about its rows, the *image*.

## Problem

A component's rows are in 30 tables, and they share counts with rows that stay: a session's reference to one of its objects, the record of a promise that it
watches, a body that it has in common with a neighbour. Its size ranges from ten rows to tens of millions. Up to 1 MiB the pause should be below 50 ms, and
at no size may a step block the two shards. Names must never repeat, although they contain the epoch of a shard.

## One item, or pages

| Option | Verdict |
|---|---|
| One item up to 1 MiB, and pages above it | Two mechanisms, of which tests would rarely reach the second. 1 MiB of small records is a step of 5 to 20 ms, against a budget of 0.2 ms. |
| Stage opaque pages, and import them at once | Simplest for the recount and for replacement. But the last step is unbounded: 0.2 s for 800,000 elements, and seconds for a million imports. |
| Copy the plain rows before the commit point, and the linked ones in one step | Can abort at any time. A hub has mostly linked rows, so it would have to be refused, and its shard could never be drained. |
| **Always pages, each applied as it arrives** | Chosen. A small image is two pages in one segment, so it costs no further commit. The price is that everything must cope with a component in two shards. |

That price was underestimated. Three queries panicked on a row whose component had left, a destination answered from half a history, and replacement needed
a mode that discards a partial image.

A page is an ordinary channel item, so introductions, indirect counts and the transfer of bodies needed no change. It must not wait in a flow queue, because the
decrement of an object has to follow its entry. Pages therefore have a channel window of their own, 512 KiB, and the task waits for room.

`define_tables!` demands a move class. A table of the class `Verbatim` moves with no code, and a debug build fails if a table of a moving class keeps a row.

## The counts of own objects

An entry has one count, which sums the occurrences in the component's records and the references of the rest of the shard. A move has to divide it.

| Option | Verdict |
|---|---|
| Store both parts in the entry | Old rows lack them, so the division is needed anyway, and every commit pays. |
| Leave the sum in the entry, and send a decrement for each release that finds no row | Needs no scan. But `exported_count` would be unknown, and with it the check of false decrements and the recount. |
| Decrement the entry as each record leaves | A random read and a write for each slot, and entries hold records themselves. |
| **Read all records first, and store the names that they contain** | Chosen. Blind writes, which a small image never encodes. The elements are read twice only if there is an object besides the root. The sums take about 50 bytes of memory for each object. |

Objects then change sides in the order of their keys, and `residences` has the cursor. So counting reads no route, and is right at each instant of a transfer.

**Abandoned objects** have no count in their host, and ordinary counts elsewhere. Merging the destination's rows of them could take a million deletions between two entries. They
now stay as they are: uncounted only in the shard where their incarnation ended. The first version missed that a host can create such a reference from nothing, out of a name in a
record or the target of a message. The random tests found that at once, and such a row now has its own shard as its parent.

## What keeps running in the source

Promises settle while the pages leave. Unsubscribing everything first would be one more pass, or one unbounded step.

- A **watcher** is simply not notified. The destination subscribes it again. Watchers leave last, so that the inbox and the entries are there when they are served.
- A **follower** or a **pipelined message** is diverted into a page of its own. Served in the source, it overtook the messages that had left already.
- A promise's queue is dense and shared. A tombstone would have been a new kind of row for the recount and for replacement, so the other senders' messages are rotated instead.
  That is one step for the whole queue, and happens only if another sender's message is at its head.
- **Garbage** entries leave with the count 0, and the destination frees them after the last page. Only the garbage queue describes the elements of a freed collection, so a move waits for those.
- The resolver of a **retried call** waits for its attempt, which only its watcher shows. It leaves during the first scan, with that location. Reporting the destination and correcting
  that later would let a timer pass a decided result in between.

## Names and generations

A moved component's epochs are its host's plus an offset. The offset comes from the epoch in which the destination accepted the offer, and not from that of the import: two leaders can both
import the first page, and would issue the same names. The component also keeps its own generation, in its names too. With the host's, it could repeat a name that a forced recovery of an earlier host had lost.

## Modules and keys

Both are copied while the component runs, in rounds of an offer and its answer, which pace them without any state that an abort would have to clean up.

Modules come from the source, so a move needs no control group. The destination only *retains* them, as it does those of exits. A durable reservation would need a cancellation on every path of an abort.
If 32 other modules are retained between the offer and the first page, the registry supplies the module.

A busy component has a day's idempotency keys, each with an alarm. No row counts them by component, and counting would add a write to each keyed call. Copied beforehand, they need no estimate and add nothing
to the pause. New keys are forwarded as they are stored. The source deletes its copy afterwards, and refuses the component's return until then. The copies of an aborted move expire.

## The estimate

`usage` counts everything except the bytes of queues, and the followers and messages that wait for promises. The first estimate ignored those, and would have accepted a hub with 100,000 followers,
or a suspended component with a gigabyte in its inbox, for a pause of 10 ms. Bytes now come from samples. A stored count of dependencies would add writes to each follower, so the source counts them
by a scan while the component still runs, and can then still answer `PauseTooLong`.

## Measurements

`cargo bench -p vatwork-kernel move`, on a machine with a load of 120 on 32 cores, so the times are upper bounds. The state is in memory. A round is one commit in each shard, and the client's request takes some of them.

| Image | Export, ms | Import, ms | Rounds | Log bytes of all shards |
|---|---|---|---|---|
| 8 elements (1 KiB) | 0.2 | 0.1 | 8 | 4 KB |
| 1 MiB in 1,024 elements | 2.5 | 1.5 | 12 | 2.1 MB |
| 8,192 elements of 16 bytes (1 MiB by the quota) | 9 | 4 | 13 | 0.8 MB |
| 4,096 objects; imports; timers | 21; 15; 11 | 8; 13; 8 | 17; 18; 12 | 0.9; 0.9; 0.6 MB |
| 4,096 pending calls, as the caller; as the callee | 22; 11 | 16; 4 | 20; 14 | 1.3; 1.0 MB |
| 100 MiB in 102,400 elements | 165 | 87 | 408 | 212 MB |
| 819,200 elements of 16 bytes (100 MiB by the quota) | 453 | 204 | 541 | 78 MB |

The profile is flat. With the real store, six replicas' writes cost several times the kernel's work, so 4,096 or more elements are removed by one range deletion.

That deletion's own gain is not measured: the only runs without it were on the overloaded machine, whose load varied more than the gain could.

`audit/profiling/move-pauses`, on three local nodes without other traffic:

| Image | Idle 32-core VM: median and worst of 15 moves, ms | Range of 5 at a load of 210, ms |
|---|---|---|
| 8 elements | 4 and 7 | 4 to 20 |
| One record of 1 MB | 18 and 24 | 28 to 61 |
| 8,192 small elements | 14 and 24 | 42 to 85 |
| 32,768 small elements | 66 and 91 | 169 to 317 |
| 4,096 objects | 21 and 26 | 59 to 120 |
| 4,096 imports | 37 and 47 | 86 to 170 |
| 4,096 pending calls, as the caller | 46 and 74 | 125 to 204 |
| The same, as the callee | 24 and 32 | 96 to 150 |
| 102,400 pending calls, as the callee | 570 and 649 | 2,000 to 3,200 |
| 819,200 small elements | 1,567 and 1,970 | 4,200 to 5,100 |

So 1 MiB meets the 50 ms on an idle machine, except that 3 of 15 moves of 4,096 watchers missed it. It does so only as the quota counts, at 128 bytes or more for each record: 32,768 records of 32 bytes miss it.

The estimate is 10 ms, plus 15 ns a byte, 3 µs a plain row and 15 µs a linked one. That is 1.5 to 4 times the idle machine's pause and about the overloaded one's, because an operator accepts it as a bound.
Objects first counted as plain rows, which gave 31 ms for the 4,096 above.

**A wrong guess:** that the measured window for bulk data, which starts at 64 KiB, spreads 1 MiB over 16 commits. Exempting an image's first mebibyte from it changed nothing in the kernel's tests (7 rounds, against 3
for a small image). On two overloaded three-node clusters, in alternation, the median of 18 pauses was 47 against 52 ms for 8,192 elements, and 41 against 38 ms for one record of 1 MB. It was not kept.

## Tests

`tests/kernel/images/` crashes either leader, changes references or settles a promise in each round of a move. Each of these omissions fails it: the offset of epochs, the merge of the destination's counts,
the rule for abandoned objects, the diversion, the suppressed notification, the forwarding of new keys, the wait for garbage, the refusal of queries, and each of the three cache resets.
The diversion and the key filter passed at first, because 200 messages left in one step, and because the returning keys were in the old filter.

## Left open

- A row of `residences`, about 20 bytes, stays for ever in the home of a moved component, in its last host, and in each host where it was upgraded.
- Once a shard has such a row, the first counted object of each further owner costs it one read.
- The export also passes the tombstones in the component's key ranges, which no estimate includes.
- The bytes of the inbox, the dead letters and the log are sampled, so messages of very uneven size can make a pause longer than its estimate.
