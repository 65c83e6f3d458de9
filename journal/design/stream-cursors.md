# Consumers of streams: cursors, pages and grants

## Problem

A hand-written event log leaked waiters, and its consumer hung after a restore. A stream has one partition in each shard, so a consumer must follow 80
positions, survive the outage of any shard, and learn of a restore before it acts on another event. Unless a number or a test is given, an option was only reasoned about.

## Where the position is stored

| Option | Verdict |
|---|---|
| In the cluster, with acknowledgements | The acknowledgement and the consumer's effect are two commits, so delivery is at least once. A restore would rewind the position with the events, and hide the contradiction. |
| **In an opaque cursor that the consumer stores with its effects** | Chosen. A read changes nothing, so any node can repeat it. The cursor has 780 characters at 80 shards, and HTTP takes it in a body, since 16 KiB of head would not last to 1,000 shards. |

An event's ID is a 128-bit hash of its shard, epoch and sequence number. Epochs are random, so neither a restore nor an unrelated cluster repeats one. A first draft
kept the time of each partition's first event in the cursor to detect a foreign cluster; random epochs made that unnecessary.

**Invariant:** in each partition, a page's events are exactly those between the old cursor's position and the new one's.

There is one reader, in the Rust client. The gateway runs it for HTTP and for the unary `ReadStream`, which Python calls. A request within `Exchange` was rejected:
Python changes nodes when one is unanswered for 2 s.

## Waiting

Every answer of a shard costs a log entry, even an empty one. The first guess was that reads were free.

| Option | Requests of an idle consumer at 80 shards |
|---|---|
| Poll every 250 ms | 320/s, computed |
| Each read waits in every shard | Few while idle, but every page abandons 79 waiters, so they accumulate with the rate of pages. |
| **The client keeps one wake-up poll for each position, and later reads adopt it** | 20/s, measured. An event costs at most three requests, and none in a quiet shard. |

A poll carries no data, so events have one path. That costs one more commit of latency when idle. A read without `wait` adopts no poll, so its "end" is current.

## An unavailable shard

The client resends each request until it is answered. A timeout in every page would limit a consumer to one page in 2 s, and leave one request behind each time.
Instead a shard with an overdue request gets no other until that is answered. The timeout is twice the shard's last latency, from 2 to 10 s; a fixed one would starve a slow link.

A miss that the audit found: a shard that waits for `replace-shards` answers `conflict`, which failed the whole read. It now counts as unavailable.

## A restore

Two promises conflict: an outage delays only its partition, and an invalid cursor yields no further event. The cursor therefore lists the generations in which it was verified. If all
answering shards have other ones, a restore has happened, and events are withheld until every position has been confirmed. The first version withheld them if *any* generation was
new, so one shard's forced recovery stopped the stream while another was down.

Trace: the cursor is {1: 7, 2: 3} in generation 0. A restore returns shard 2 to event 2, and shard 2 is down. Shard 1 answers with event 8 in generation 9, so the page is empty and lists
shard 2. When that returns, it refuses position 3, and the consumer gets `cursor_invalidated`.

## Grants

`Grant::Consumer` has streams and roots, because a payer reads events and reports back. The token history records only the roots. Sessions hold references, so roots can only grow, but the cluster
stores nothing for a reader, so a rotation can change streams freely. The kernel refuses every read that the gateway has not marked as granted.

## Withheld events

Without a running backup, `only_backed_up` returned empty pages that equalled those of a quiet stream. A flag would be set in almost every page of a busy stream, and the
backup's own lag needs the control group. So each partition reports the time of its first withheld event, at the cost of one more chunk read, and a page has the
oldest. A waiting read skips partitions that have a poll, so the poll keeps that time. An append does not end such a poll, which delays the first report by up to 10 s.

`end` with `only_backed_up` first meant the end of the backed-up part, so that no restore could invalidate the cursor. But a consumer that started before the first backup
then got the whole history, and would have paid it. It is now the real end. A restore before the next cut invalidates that cursor, with the usual error.

## Measurements

Five nodes and 80 shards with three replicas on one machine, in `tmpfs`, at a load average of 65 to 235 on 32 cores. Times are therefore upper bounds. One consumer read 1,000,000 events of
100 bytes, three times through each interface.

| Interface | Events/s | Nodes' CPU per event | Before a read's scans started at one chunk |
|---|---|---|---|
| Rust client, printing JSON (`stream read --json`) | 144,000 to 171,000 | 5.4 to 6.6 µs | 120,000 to 143,000; 7.8 to 9.4 µs |
| HTTP, parsed in Python | 99,000 to 124,000 | 8.1 to 10.2 µs | 73,000 to 87,000; 13.0 to 14.6 µs |
| Python over gRPC, decoding and checking each body | 107,000 to 116,000 | 7.3 to 8.4 µs | 88,000 to 91,000; 10.0 to 11.7 µs |

The last column is an earlier build, which fetched up to 64 chunks for a share of the page that needed two. The runs did not alternate, and the builds differ in other changes too.

| Case | Result |
|---|---|
| An idle follower | 20 log entries/s in the cluster, and 7 to 9 ms/s of its own CPU. The nodes used 115 ms/s with it, and 90 and 94 without. |
| 10,000 events/s over all shards for 12 s, in Python | It kept up. From delivery to consumer: median 146 and 157 ms, p99 440 and 378 ms. A page waits for the slowest shard that it asks. |
| 32 of the 80 shards down, HTTP | The first page took 2.2 s, and later ones at most 0.26 s, at 56,000 and 83,000 events/s. |

Not measured: 1,000 shards, several machines, and several members at once.
